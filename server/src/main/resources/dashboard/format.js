/** Text for amounts, counts and times. Amounts are never converted to floating point. */

import { Decimal } from "./transport.js";

/**
 * The ISO 4217 minor units, from the node. A browser's own digits are those of everyday prices,
 * which differ: it gives IQD 0 instead of 3.
 */
const DIGITS_BY_CURRENCY = new Map(
  (document.body.dataset.minorUnitDigits ?? "")
    .split(" ")
    .map((entry) => [entry.slice(0, 3), Number(entry.slice(3))]),
);

/** @type {Map<number, Intl.NumberFormat>} */
const decimalFormatsByScale = new Map();

const NULL_TEXT = "–";

const COUNT_FORMAT = new Intl.NumberFormat();
const PERCENT_FORMAT = new Intl.NumberFormat(undefined, {
  style: "percent",
  minimumFractionDigits: 1,
});
const SHORT_DAY_FORMAT = new Intl.DateTimeFormat(undefined, {
  month: "short",
  day: "numeric",
  timeZone: "UTC",
});
const DAY_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeZone: "UTC" });
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "long" });

/**
 * Returns a function that formats a count of minor units of `currency`. A code without a known
 * minor unit keeps the stored integer, since any decimal point would be a guess.
 * @param {string} currency
 * @param {Intl.NumberFormatOptions} [options]
 * @returns {(minorUnits: bigint | null) => string}
 */
export function createMoneyFormatter(currency, options) {
  const code = currency.toUpperCase();
  const digitCount = DIGITS_BY_CURRENCY.get(code);
  if (digitCount === undefined) {
    const format = new Intl.NumberFormat(undefined, options);
    return (minorUnits) =>
      minorUnits === null ? NULL_TEXT : `${format.format(minorUnits)} minor units`;
  }
  const format = new Intl.NumberFormat(undefined, {
    style: "currency",
    currency: code,
    minimumFractionDigits: digitCount,
    maximumFractionDigits: digitCount,
    ...options,
  });
  // Intl formats a decimal string exactly.
  return (minorUnits) =>
    minorUnits === null
      ? NULL_TEXT
      : format.format(/** @type {`${number}`} */ (`${minorUnits}E-${digitCount}`));
}

/**
 * Returns 0 for a group without a row, and null for a measure that is NULL.
 * @param {import("./api.js").Row | undefined} row
 * @param {"order_count" | "gross_cents" | "refund_cents" | "net_cents"} column
 */
export function getMeasure(row, column) {
  return row === undefined ? 0n : row[column];
}

/** @param {bigint | number | null} count */
export function formatCount(count) {
  return count === null ? NULL_TEXT : COUNT_FORMAT.format(count);
}

/** @param {string} text an exact number, whose fraction keeps all its digits */
function formatDecimal(text) {
  const digitCount = text.split(".")[1]?.length ?? 0;
  let format = decimalFormatsByScale.get(digitCount);
  if (!format) {
    format = new Intl.NumberFormat(undefined, {
      minimumFractionDigits: digitCount,
      maximumFractionDigits: digitCount,
    });
    decimalFormatsByScale.set(digitCount, format);
  }
  return format.format(/** @type {`${number}`} */ (text));
}

/**
 * Formats a value of any column as its view stores it.
 * @param {unknown} value
 * @param {boolean} groupsDigits false for an id
 */
export function formatStoredValue(value, groupsDigits) {
  const text = value instanceof Decimal ? value.text : String(value ?? "NULL");
  const isNumber = value instanceof Decimal || typeof value === "bigint";
  return groupsDigits && isNumber ? formatDecimal(text) : text;
}

/**
 * @param {bigint | null} part
 * @param {bigint | null} total
 */
export function formatShare(part, total) {
  return part !== null && total !== null && total > 0n
    ? PERCENT_FORMAT.format(Number((part * 1_000_000n) / total) / 1e6)
    : NULL_TEXT;
}

/** @param {string} day such as 2027-01-05 */
export function formatShortDay(day) {
  return SHORT_DAY_FORMAT.format(new Date(day));
}

/** @param {string} day */
export function formatDay(day) {
  return DAY_FORMAT.format(new Date(day));
}

/** @param {import("./route.js").DayRange} range */
export function formatDayRange({ from, to }) {
  return DAY_FORMAT.formatRange(new Date(from), new Date(to));
}

/** @param {string} timestamp */
export function formatTime(timestamp) {
  return TIME_FORMAT.format(new Date(timestamp));
}
