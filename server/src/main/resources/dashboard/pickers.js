/** The links between views and the pickers above the tiles. */

import { getElement, getElementOfType } from "./dom.js";
import { formatRoute, getRecentDays, listAllowedViews, listRanges, readRoute } from "./route.js";
import { getClaims } from "./session.js";

/** @import { Route, ViewName } from "./route.js" */

/** @type {ViewName[]} */
const VIEW_NAMES = ["seller", "marketplace", "explore", "finance", "health"];
const INPUT_NAMES = /** @type {const} */ (["seller", "from", "to"]);

/**
 * @param {(url: string) => void} navigate
 * @param {() => import("./api.js").Snapshot | null} getSnapshot returns the one on the screen
 * @param {AbortSignal} signal removes the listener
 */
export function listenToPickers(navigate, getSnapshot, signal) {
  getElement("pickers").addEventListener("change", handleChange, { signal });
  // A date field reports a change for each typed digit, so typing counts only when it has ended.
  let isTypingDate = false;
  for (const input of [getElement("from"), getElement("to")]) {
    input.addEventListener(
      "keydown",
      (event) => {
        isTypingDate = true;
        if (event.key === "Enter") {
          finishTyping(event);
        }
      },
      { signal },
    );
    input.addEventListener("pointerdown", () => (isTypingDate = false), { signal });
    input.addEventListener(
      "blur",
      (event) => {
        if (
          ![getElement("from"), getElement("to")].some((other) => other === event.relatedTarget)
        ) {
          finishTyping(event);
        }
      },
      { signal },
    );
  }

  /** @param {Event} event */
  function finishTyping(event) {
    isTypingDate = false;
    handleChange(event);
  }

  /** @param {Event} event */
  function handleChange(event) {
    const { id, value } = /** @type {HTMLInputElement | HTMLSelectElement} */ (event.target);
    const route = readRoute();
    if (id === "range" && value === "custom") {
      const snapshot = getSnapshot();
      const endTime = snapshot?.tag ? snapshot.committedAt : undefined;
      const { from, to } = getRecentDays(Number(route.range) || 30, endTime);
      navigate(formatRoute({ ...route, range: value, from, to }));
    } else if (id === "from" || id === "to") {
      const from = getElementOfType("from", HTMLInputElement).value || null;
      const to = getElementOfType("to", HTMLInputElement).value || null;
      if (!isTypingDate && (from !== route.from || to !== route.to)) {
        navigate(formatRoute({ ...route, from, to }));
      }
    } else if (id === "seller") {
      navigate(formatRoute({ ...route, seller: value.trim() || null, currency: null }));
    } else {
      navigate(formatRoute({ ...route, [id]: id === "currency" ? value : value || null }));
    }
  }
}

/** @param {Route} route */
export function renderPickers(route) {
  for (const view of VIEW_NAMES) {
    const link = getElementOfType(`${view}-link`, HTMLAnchorElement);
    const isParent = view === "seller" && route.view === "orders";
    link.hidden = !listAllowedViews().includes(view);
    link.href = formatRoute({ ...route, view, seller: isParent ? route.seller : null, tag: null });
    link.ariaCurrent = view === route.view || isParent ? "page" : null;
  }
  const hasRange = ["seller", "marketplace", "finance"].includes(route.view);
  const isCustom = route.range === "custom" && hasRange;
  const visibilityByName = {
    seller: route.view === "seller" && getClaims().role !== "seller",
    tag: route.view === "finance",
    range: hasRange,
    from: isCustom,
    to: isCustom,
    currency: route.currency !== null && ["seller", "marketplace"].includes(route.view),
  };
  for (const [name, isVisible] of Object.entries(visibilityByName)) {
    getElement(`${name}-field`).hidden = !isVisible;
  }
  for (const name of INPUT_NAMES) {
    const input = getElementOfType(name, HTMLInputElement);
    if (input.value !== (route[name] ?? "")) {
      input.value = route[name] ?? "";
    }
  }
  renderOptions("range", listRanges(route.view, route.tag), route.range);
  selectValue("currency", route.currency ?? "");
  selectValue("tag", route.tag ?? "");
}

/**
 * Leaves an unchanged list alone, since replacing it would disturb an open menu.
 * @param {string} id
 * @param {string[][]} options the value and label of each
 * @param {string} selectedValue
 */
export function renderOptions(id, options, selectedValue) {
  const select = getElementOfType(id, HTMLSelectElement);
  const key = JSON.stringify(options);
  if (select.dataset.key !== key) {
    select.dataset.key = key;
    select.replaceChildren(...options.map(([value, label]) => new Option(label, value)));
  }
  selectValue(id, selectedValue);
}

/**
 * Adds `value` if the list lacks it, so that the picker always agrees with the URL.
 * @param {string} id
 * @param {string} value
 */
function selectValue(id, value) {
  const select = getElementOfType(id, HTMLSelectElement);
  if (![...select.options].some((option) => option.value === value)) {
    select.add(new Option(value, value));
    delete select.dataset.key;
  }
  if (select.value !== value) {
    select.value = value;
  }
}
