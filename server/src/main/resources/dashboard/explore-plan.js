/** Turns the explorer's choices into a query whose measures are all exact. */

import { SchemaMismatchError } from "./answer-check.js";

/** @import { Measure, Rollup } from "./catalog.js" */

export const MAX_ROW_COUNT = 200;

/** The value of `group` that keeps every dimension. */
export const ALL_DIMENSIONS = "*";

/** A table's column may have such a name, and its filter then needs the operator. */
const PARAMETER_NAME =
  /^(format|group_by|limit|max_staleness_ms|measures|min_snapshot|offset|order_by|snapshot|tag)$/;

const LOCAL_TIMESTAMP = /^\d{4}-\d\d-\d\d[Tt ]\d\d:\d\d:\d\d(\.\d+)?$/;

/**
 * @typedef {object} Plan
 * @property {string[]} groupBy the chosen dimension, then those that `measure` needs
 * @property {string[]} columnNames those of the answer
 * @property {Measure | undefined} measure the one of the chart
 * @property {Measure[]} omittedMeasures those without an exact value for these groups
 * @property {boolean} isByTime whether the rows are the newest, instead of the largest
 * @property {boolean} mixesUnits
 * @property {import("./api.js").QueryParameters} parameters without the limit
 */

/** @param {{ type: string }} column */
export function isTemporal({ type }) {
  return /^(DATE|TIMESTAMP)/.test(type);
}

/** @param {{ type: string }} column */
export function isText({ type }) {
  return /CHAR|TEXT/.test(type);
}

/** @param {Rollup} rollup */
export function listNumericMeasures(rollup) {
  return rollup.measures.filter((measure) => !isTemporal(measure));
}

/**
 * Returns the names of the filters of a dimension, which are those of the API.
 * @param {import("./catalog.js").Dimension} dimension
 */
export function listFilterNames(dimension) {
  return isTemporal(dimension)
    ? [`${dimension.name}.gte`, `${dimension.name}.lte`]
    : [PARAMETER_NAME.test(dimension.name) ? `${dimension.name}.eq` : dimension.name];
}

/**
 * Returns the dimensions that must have one value in each row for `measure` to be exact.
 * @param {Rollup} rollup
 * @param {Measure | undefined} measure
 */
function listRequiredDimensions(rollup, measure) {
  return rollup.dimensions
    .map((dimension) => dimension.name)
    .filter(
      (name) =>
        measure?.rule === "none" ||
        (measure?.rule === "distinct_count" && name !== rollup.time_column) ||
        (measure?.has_unit && name === rollup.unit_column),
    );
}

/**
 * Throws if the route names a filter, group or measure that the view lacks. Ignoring it would show
 * other figures under the same URL.
 * @param {Rollup} rollup
 * @param {import("./route.js").Route} route
 */
function checkRoute(rollup, { filters, group, measure }) {
  const filterNames = rollup.dimensions.flatMap(listFilterNames);
  const unknownFilter = [...filters.keys()].find((name) => !filterNames.includes(name));
  let reason = null;
  if (unknownFilter !== undefined) {
    reason = `has no filter “${unknownFilter}”. “Apply filters” continues without it.`;
  } else if (group !== ALL_DIMENSIONS && !rollup.dimensions.some(({ name }) => name === group)) {
    reason = `has no dimension “${group}”. Choose another in “Group by”.`;
  } else if (
    measure !== null &&
    !listNumericMeasures(rollup).some(({ name }) => name === measure)
  ) {
    reason = `has no numeric measure “${measure}”. Choose another in “Chart”.`;
  }
  if (reason !== null) {
    throw new SchemaMismatchError(`The view ${rollup.name} ${reason}`, null);
  }
}

/**
 * Returns a filter's value for the API, or null if it has none.
 * @param {import("./catalog.js").Dimension} dimension
 * @param {string | undefined} value
 */
function parseFilter(dimension, value) {
  if (value === undefined || isText(dimension)) {
    return value ?? null;
  }
  // The API would ignore a Z.
  if (dimension.type === "TIMESTAMP" && !LOCAL_TIMESTAMP.test(value.trim())) {
    throw new Error(
      `“${value}” is not valid for ${dimension.name}: expected a local time without a zone, such as 2027-01-05T10:00:00`,
    );
  }
  return value.trim().replace(/\s*,\s*/g, ",");
}

/**
 * @param {Rollup} rollup
 * @param {import("./route.js").Route} route
 * @returns {Plan}
 */
export function createPlan(rollup, route) {
  checkRoute(rollup, route);
  const filters = Object.fromEntries(
    rollup.dimensions.flatMap((dimension) =>
      listFilterNames(dimension).map((name) => [
        name,
        parseFilter(dimension, route.filters.get(name)),
      ]),
    ),
  );
  const fixedNames = rollup.dimensions
    .filter((dimension) => {
      const value = filters[listFilterNames(dimension)[0]];
      return !isTemporal(dimension) && value && (isText(dimension) || !value.includes(","));
    })
    .map((dimension) => dimension.name);
  const measure = listNumericMeasures(rollup).find(({ name }) => name === route.measure);
  const chosen = rollup.dimensions.find(({ name }) => name === route.group);
  const groupBy = [
    ...new Set([
      ...(chosen ? [chosen] : rollup.dimensions).map(({ name }) => name),
      ...listRequiredDimensions(rollup, measure).filter((name) => !fixedNames.includes(name)),
    ]),
  ];
  const omittedMeasures = rollup.measures.filter((other) =>
    listRequiredDimensions(rollup, other).some(
      (name) => !groupBy.includes(name) && !fixedNames.includes(name),
    ),
  );
  const isByTime = chosen !== undefined && isTemporal(chosen);
  const orderName = isByTime ? chosen.name : measure?.name;
  const measures = rollup.measures.filter((other) => !omittedMeasures.includes(other));
  return {
    groupBy,
    columnNames: [...groupBy, ...measures.map(({ name }) => name)],
    measure,
    omittedMeasures,
    isByTime,
    mixesUnits: measure?.has_unit === true && !fixedNames.includes(rollup.unit_column ?? ""),
    parameters: {
      ...filters,
      // Without it, a view's equal rows stay apart.
      group_by: chosen ? groupBy.join(",") : null,
      measures: omittedMeasures.length > 0 ? measures.map(({ name }) => name).join(",") : null,
      order_by: orderName === undefined ? null : `-${orderName}`,
    },
  };
}
