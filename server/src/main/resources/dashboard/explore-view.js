/** Any view of the schema. The chart and the table show the rows of one query. */

import { SchemaMismatchError } from "./answer-check.js";
import { fetchPage } from "./api.js";
import { describeMissingView, loadWithCatalog } from "./catalog.js";
import { getElement, renderTable, renderTableHead, setText } from "./dom.js";
import { renderExploreChart } from "./explore-chart.js";
import { renderExploreControls } from "./explore-controls.js";
import { ALL_DIMENSIONS, createPlan, listNumericMeasures, MAX_ROW_COUNT } from "./explore-plan.js";
import { formatStoredValue } from "./format.js";
import { getClaims } from "./session.js";

/** @import { Rollup } from "./catalog.js" */
/** @import { Plan } from "./explore-plan.js" */
/** @import { Route } from "./route.js" */
/** @typedef {Record<string, unknown>} AnyRow */

const MAX_RANKED_BAR_COUNT = 12;

/** @type {import("./app.js").View} */
export const exploreView = {
  sectionId: "explore-section",
  refreshMillis: 1_000,

  formatTitle: (route) => route.rollup ?? "Views",

  loadScreen: (route, signal) =>
    loadWithCatalog(signal, async ({ rollups }) => {
      signal.throwIfAborted();
      if (route.rollup === null && rollups.length > 0) {
        return { redirect: { ...route, rollup: rollups[0].name } };
      }
      const rollup = rollups.find(({ name }) => name === route.rollup);
      renderExploreControls(route, rollups);
      if (!rollup) {
        throw new SchemaMismatchError(describeMissingRollup(route.rollup), null);
      }
      if (route.group === null) {
        return { redirect: await chooseDefaults(rollup, route, signal) };
      }
      const plan = createPlan(rollup, route);
      const query = createQuery(rollup, plan.columnNames, {
        ...plan.parameters,
        limit: `${MAX_ROW_COUNT + 1}`,
      });
      const { snapshot, results, columnNames } = await fetchPage([query], null, signal);
      const rows = /** @type {AnyRow[]} */ (/** @type {unknown} */ (results[0]));
      const csvExport = { view: rollup.name, parameters: plan.parameters, snapshot, scope: null };
      return {
        snapshot,
        exportsByButtonId: { "download-explore": csvExport },
        render() {
          renderChart(rollup, plan, rows);
          renderRows(plan, columnNames[0], rows);
        },
      };
    }),
};

/** @param {string | null} name */
function describeMissingRollup(name) {
  if (name !== null) {
    return describeMissingView(name);
  }
  return getClaims().role === "seller"
    ? "No view is granted to sellers. Ask the marketplace's operator for access."
    : "This lake has no view yet.";
}

/**
 * @param {Rollup} rollup
 * @param {string[]} columnNames all those of the answer
 * @param {import("./api.js").QueryParameters} parameters
 * @returns {import("./answer-check.js").Query}
 */
function createQuery(rollup, columnNames, parameters) {
  return {
    view: rollup.name,
    parameters,
    expectedColumns: new Map(columnNames.map((name) => [name, "any value"])),
    refusesOtherColumns: true,
  };
}

/**
 * Groups by the time, and selects the unit with the most rows, so that there is a chart.
 * @param {Rollup} rollup
 * @param {Route} route
 * @param {AbortSignal} signal
 * @returns {Promise<Route>}
 */
async function chooseDefaults(rollup, route, signal) {
  const measures = listNumericMeasures(rollup);
  const measure = route.measure ?? measures.at(-1)?.name ?? null;
  const dimension = rollup.time_column ?? rollup.dimensions[0]?.name;
  const filters = new Map(route.filters);
  const unit = rollup.unit_column;
  if (unit !== null && !filters.has(unit)) {
    const count = measures.find(({ rule, has_unit }) => rule === "sum" && !has_unit)?.name;
    const query = createQuery(rollup, count ? [unit, count] : [unit], {
      group_by: unit,
      measures: count ?? "",
      order_by: count ? `-${count}` : null,
      limit: "1",
    });
    const value = Object.values(
      (await fetchPage([query], null, signal, false)).results[0][0] ?? {},
    )[0];
    if (typeof value === "string" && value !== "") {
      filters.set(unit, value);
    }
  }
  const group = measure && dimension ? dimension : ALL_DIMENSIONS;
  return { ...route, group, measure, filters };
}

/**
 * @param {Rollup} rollup
 * @param {Plan} plan
 * @param {AnyRow[]} allRows more than `MAX_ROW_COUNT` if the answer was truncated
 */
function renderChart(rollup, { measure, groupBy, isByTime, mixesUnits }, allRows) {
  getElement("explore-chart-card").hidden = !measure || allRows.length === 0;
  if (!measure) {
    return;
  }
  const rows = allRows.slice(0, MAX_ROW_COUNT);
  const isTruncated = allRows.length > rows.length;
  const unit = rollup.unit_column ?? "";
  let refusal = null;
  if (mixesUnits && (isTruncated || rows.some((row) => row[unit] !== rows[0][unit]))) {
    refusal = `Filter ${unit} to one value: amounts in different units are not comparable.`;
  } else if (isByTime && isTruncated && groupBy.length > 1) {
    refusal = `Filter ${groupBy.slice(1).join(", ")} to one value: there are over ${MAX_ROW_COUNT} groups, so a chart would be incomplete.`;
  }
  const shownRows = isByTime ? rows.toReversed() : rows.slice(0, MAX_RANKED_BAR_COUNT);
  const grouping = groupBy.length > 0 ? ` by ${groupBy.join(", ")}` : "";
  setText("explore-chart-title", measure.name + grouping);
  const scope = `The ${isByTime ? "newest" : "largest"} ${shownRows.length}`;
  setText("explore-chart-note", refusal ?? (shownRows.length < allRows.length ? scope : ""));
  getElement("explore-chart-frame").hidden = refusal !== null;
  if (refusal === null) {
    const bars = shownRows.map((row) => ({
      label: groupBy.map((name) => formatStoredValue(row[name], false)).join(" · ") || "All rows",
      value:
        row[measure.name] === null ? null : Number(formatStoredValue(row[measure.name], false)),
      text: formatStoredValue(row[measure.name], true),
    }));
    renderExploreChart(bars, isByTime);
  }
}

/**
 * @param {Plan} plan
 * @param {string[]} columnNames
 * @param {AnyRow[]} rows
 */
function renderRows({ groupBy, isByTime, omittedMeasures }, columnNames, rows) {
  const notes = ["Values are as the view stores them."];
  if (rows.length > MAX_ROW_COUNT) {
    notes.push(`The ${isByTime ? "newest" : "first"} ${MAX_ROW_COUNT} rows; the CSV file has all.`);
  }
  if (omittedMeasures.length > 0) {
    const names = omittedMeasures.map(({ name }) => name).join(", ");
    notes.push(`Without an exact value for these groups: ${names}.`);
  }
  setText("explore-note", notes.join(" "));
  renderTableHead("explore-table", columnNames);
  const cells = rows.slice(0, MAX_ROW_COUNT).map((row) =>
    columnNames.map((name) => ({
      text: formatStoredValue(row[name], !groupBy.includes(name)),
      wraps: typeof row[name] === "string",
      tone: /** @type {"muted" | ""} */ (row[name] === null ? "muted" : ""),
    })),
  );
  renderTable("explore-table", cells, "No rows match these filters");
}
