/** The explorer's form. It is rebuilt only when the route or the schema changes, never by a push. */

import { getElement, getElementOfType } from "./dom.js";
import {
  ALL_DIMENSIONS,
  isTemporal,
  isText,
  listFilterNames,
  listNumericMeasures,
} from "./explore-plan.js";
import { renderOptions } from "./pickers.js";
import { formatRoute, readRoute } from "./route.js";

/** @import { Dimension, Rollup } from "./catalog.js" */

/** @type {Rollup[]} */
let renderedRollups = [];

/**
 * @param {(url: string) => void} navigate
 * @param {AbortSignal} signal removes the listeners
 */
export function listenToExploreControls(navigate, signal) {
  const form = getElementOfType("explore-controls", HTMLFormElement);
  const applyForm = () => {
    const inputs = [...getElement("filter-fields").querySelectorAll("input")];
    navigate(
      formatRoute({
        ...readRoute(),
        group: getElementOfType("group", HTMLSelectElement).value,
        measure: getElementOfType("measure", HTMLSelectElement).value || null,
        filters: new Map(
          inputs
            .filter(({ value }) => value)
            .map((input) => [input.dataset.name ?? "", input.value]),
        ),
      }),
    );
  };
  form.addEventListener(
    "submit",
    (event) => {
      event.preventDefault();
      applyForm();
    },
    { signal },
  );
  form.addEventListener(
    "change",
    ({ target }) => {
      if (target instanceof HTMLSelectElement && target.id === "rollup") {
        const defaults = { group: null, measure: null, filters: new Map() };
        navigate(formatRoute({ ...readRoute(), ...defaults, rollup: target.value }));
      } else if (target instanceof HTMLSelectElement) {
        applyForm();
      }
    },
    { signal },
  );
}

/**
 * @param {import("./route.js").Route} route
 * @param {Rollup[]} rollups by default the last ones, so that a loading route has its own values
 */
export function renderExploreControls(route, rollups = renderedRollups) {
  renderedRollups = rollups;
  const rollup = rollups.find(({ name }) => name === route.rollup);
  const form = getElement("explore-controls");
  form.hidden = rollups.length === 0;
  renderOptions(
    "rollup",
    rollups.map(({ name }) => [name, name]),
    route.rollup ?? "",
  );
  const key = JSON.stringify([rollup, formatRoute(route)]);
  if (form.dataset.key === key) {
    return;
  }
  form.dataset.key = key;
  const dimensions = rollup?.dimensions ?? [];
  const measures = rollup ? listNumericMeasures(rollup) : [];
  const groups = [...dimensions.map(({ name }) => [name, name]), [ALL_DIMENSIONS, "All columns"]];
  renderOptions("group", groups, route.group ?? ALL_DIMENSIONS);
  renderOptions(
    "measure",
    measures.length > 0 ? measures.map(({ name }) => [name, name]) : [["", "None"]],
    route.measure ?? "",
  );
  getElement("measure-field").hidden = measures.length === 0 && route.measure === null;
  const hasChoices = route.filters.size > 0 || (route.group ?? ALL_DIMENSIONS) !== ALL_DIMENSIONS;
  for (const id of ["group-field", "apply-filters"]) {
    getElement(id).hidden = dimensions.length === 0 && !hasChoices;
  }
  const container = getElement("filter-fields");
  if (container.dataset.key !== JSON.stringify(dimensions)) {
    container.dataset.key = JSON.stringify(dimensions);
    container.replaceChildren(...dimensions.flatMap(createFilterFields));
  }
  for (const input of container.querySelectorAll("input")) {
    input.value = route.filters.get(input.dataset.name ?? "") ?? "";
  }
}

/** @param {Dimension} dimension */
function createFilterFields(dimension) {
  return listFilterNames(dimension).map((name, index) => {
    const input = document.createElement("input");
    // An input's own name would replace the form's property of that name.
    input.dataset.name = name;
    input.type = dimension.type === "DATE" ? "date" : "text";
    input.autocomplete = "off";
    input.autocapitalize = isText(dimension) ? "none" : "";
    const zone = dimension.type === "TIMESTAMPTZ" ? "Z" : "";
    input.placeholder = isTemporal(dimension) ? `2027-01-05T10:00:00${zone}` : "Any";
    const label = document.createElement("label");
    const bound = isTemporal(dimension) ? [" from", " to"][index] : "";
    label.append(dimension.name + bound, input);
    return label;
  });
}
