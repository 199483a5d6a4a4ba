/** The view and the pickers' values. The URL's query string is their only copy. */

import { getClaims } from "./session.js";

const DAY_MILLIS = 86_400_000;
const MAX_DAY_COUNT = 1_096;
const DEFAULT_RANGE = "30";

/** @typedef {"seller" | "marketplace" | "finance" | "health"} ViewName */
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
 */

/**
 * Returns the views that the caller's role may open, the default first.
 * @returns {ViewName[]}
 */
export function listAllowedViews() {
  switch (getClaims().role) {
    case "seller":
      return ["seller"];
    case "writer":
      return ["health"];
    default:
      return ["marketplace", "seller", "finance", "health"];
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
  return {
    view,
    // A seller's filter is in its token.
    seller: view === "seller" && getClaims().role !== "seller" ? parameters.get("seller") : null,
    currency: parameters.get("currency"),
    tag,
    range: range ?? DEFAULT_RANGE,
    from: range === "custom" ? parameters.get("from") : null,
    to: range === "custom" ? parameters.get("to") : null,
  };
}

/** @param {Route} route */
export function formatRoute(route) {
  const parameters = new URLSearchParams();
  for (const [name, value] of Object.entries(route)) {
    if (value !== null) {
      parameters.set(name, value);
    }
  }
  return `?${parameters}`;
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
  const from = checkDay("from", route.from ?? "");
  const to = checkDay("to", route.to ?? "");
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
 * @param {string} name
 * @param {string} day
 */
function checkDay(name, day) {
  if (Number.isNaN(Date.parse(day)) || addDays(day, 0) !== day) {
    throw new Error(`${name}=${day} is not a date such as 2027-01-05.`);
  }
  return day;
}
