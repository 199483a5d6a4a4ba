/** The view and the pickers' values. The URL's query string is their only copy. */

import { getClaims } from "./session.js";

const DAY_MILLIS = 86_400_000;
const MAX_DAY_COUNT = 1_096;
const DEFAULT_RANGE = "30";
const FILTER_PREFIX = "filter.";

/** @typedef {"seller" | "marketplace" | "orders" | "explore" | "finance" | "health"} ViewName */
/** @typedef {{ from: string, to: string, dayCount: number }} DayRange */

/**
 * @typedef {object} Route
 * @property {ViewName} view
 * @property {string | null} seller
 * @property {string | null} currency
 * @property {string | null} tag
 * @property {string} range one of `listRanges`
 * @property {string | null} from the first day of a custom range
 * @property {string | null} to its last day
 * @property {string | null} day that of the listed orders
 * @property {string | null} snapshot the id of the one at which they are listed
 * @property {string | null} page the number of their page, from 1
 * @property {string | null} rollup the explored view of the schema
 * @property {string | null} group the explorer's dimension; null until its defaults are chosen
 * @property {string | null} measure that of the explorer's chart
 * @property {Map<string, string>} filters the explorer's, by their names in the API
 */

/**
 * Returns the views that the caller's role may open, the default first.
 * @returns {ViewName[]}
 */
export function listAllowedViews() {
  switch (getClaims().role) {
    case "seller":
      return ["seller", "orders", "explore"];
    case "writer":
      return ["health"];
    default:
      return ["marketplace", "seller", "orders", "explore", "finance", "health"];
  }
}

/**
 * Returns the value and label of each range of `view`.
 * @param {ViewName} view
 * @param {string | null} tag
 */
export function listRanges(view, tag) {
  const ranges = ["7", "30", "90", "365"].map((count) => [
    count,
    tag === null ? `Last ${count} days` : `${count} days to tag`,
  ]);
  return [...ranges, ...(view === "finance" ? [["all", "All time"]] : []), ["custom", "Custom"]];
}

/** @returns {Route} */
export function readRoute() {
  const parameters = new URLSearchParams(location.search);
  const views = listAllowedViews();
  const view = views.find((name) => name === parameters.get("view")) ?? views[0];
  const tag = view === "finance" ? parameters.get("tag") : null;
  const range = listRanges(view, tag).find(([value]) => value === parameters.get("range"))?.[0];
  const explored = view === "explore" ? parameters : new URLSearchParams();
  const listed = view === "orders" ? parameters : new URLSearchParams();
  const hasSeller = view === "seller" || view === "orders";
  return {
    view,
    // A seller's filter is in its token.
    seller: hasSeller && getClaims().role !== "seller" ? parameters.get("seller") : null,
    currency: parameters.get("currency"),
    tag,
    range: range ?? DEFAULT_RANGE,
    from: range === "custom" ? parameters.get("from") : null,
    to: range === "custom" ? parameters.get("to") : null,
    day: listed.get("day"),
    snapshot: listed.get("snapshot"),
    page: listed.get("page"),
    rollup: explored.get("rollup"),
    group: explored.get("group"),
    measure: explored.get("measure"),
    filters: new Map(
      [...explored]
        .filter(([name, value]) => name.startsWith(FILTER_PREFIX) && value !== "")
        .map(([name, value]) => [name.slice(FILTER_PREFIX.length), value]),
    ),
  };
}

/** @param {Route} route */
export function formatRoute(route) {
  const { view, rollup, group, measure, filters, day, snapshot, page, ...pickers } = route;
  const parameters = new URLSearchParams({ view });
  const isExplorer = view === "explore";
  const values = isExplorer
    ? { rollup, group, measure }
    : { ...pickers, ...(view === "orders" ? { day, snapshot, page } : {}) };
  for (const [name, value] of Object.entries(values)) {
    if (value !== null) {
      parameters.set(name, value);
    }
  }
  for (const [name, value] of isExplorer ? filters : []) {
    parameters.set(FILTER_PREFIX + name, value);
  }
  return `?${parameters}`;
}

/**
 * Repeats a seller's filter, because a node without a secret ignores the token.
 * @param {Route} route
 * @returns {import("./api.js").QueryParameters}
 */
export function selectSeller(route) {
  const [, column, value] = /^([^=]+)=(.*)$/s.exec(getClaims().filter ?? "") ?? [];
  return column === undefined ? { seller_id: route.seller } : { [column]: value };
}

/**
 * Returns the selected seller's id or the token's filter, or null for all sellers.
 * @param {Route} route
 */
export function describeSeller(route) {
  return route.seller ?? getClaims().filter?.replace(/^seller_id=/, "") ?? null;
}

/**
 * Returns the last `dayCount` days, including the day of `endTime` in UTC.
 * @param {number} dayCount
 * @param {string} [endTime] a timestamp; the default is now
 * @returns {DayRange}
 */
export function getRecentDays(dayCount, endTime) {
  const to = new Date(endTime ?? Date.now()).toISOString().slice(0, 10);
  return { from: addDays(to, 1 - dayCount), to, dayCount };
}

/**
 * Returns the days of a route whose range is not "all".
 * @param {Route} route
 * @param {string} [endTime] as for `getRecentDays`
 * @returns {DayRange}
 */
export function getDayRange(route, endTime) {
  if (route.range !== "custom") {
    return getRecentDays(Number(route.range), endTime);
  }
  const from = checkDay("first day", route.from ?? "");
  const to = checkDay("last day", route.to ?? "");
  const dayCount = (Date.parse(to) - Date.parse(from)) / DAY_MILLIS + 1;
  if (dayCount < 1 || dayCount > MAX_DAY_COUNT) {
    throw new Error(`The range from ${from} to ${to} must have 1 to ${MAX_DAY_COUNT} days.`);
  }
  return { from, to, dayCount };
}

/**
 * @param {string} day
 * @param {number} dayCount
 */
export function addDays(day, dayCount) {
  return new Date(Date.parse(day) + dayCount * DAY_MILLIS).toISOString().slice(0, 10);
}

/**
 * @param {"day" | "first day" | "last day"} label
 * @param {string} day
 */
export function checkDay(label, day) {
  if (day === "") {
    throw new Error(`Choose the ${label} of the range.`);
  }
  if (Number.isNaN(Date.parse(day)) || addDays(day, 0) !== day) {
    throw new Error(`The ${label}, “${day}”, is not a date such as 2027-01-05.`);
  }
  return day;
}
