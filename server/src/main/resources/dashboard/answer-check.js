/**
 * The one check of an answer against its page. The catalog may be older or newer than an answer's
 * snapshot, so only the answer says which columns it has, and no row reaches a page unchecked.
 */

/** @typedef {keyof typeof VALUE_CHECKS} ValueKind */

/**
 * @typedef {object} Query
 * @property {string} view
 * @property {import("./api.js").QueryParameters} parameters
 * @property {Map<string, ValueKind>} expectedColumns those that the page reads
 * @property {boolean} [refusesOtherColumns]
 */

/** @satisfies {Record<string, (value: unknown) => boolean>} */
const VALUE_CHECKS = {
  "an integer": isIntegerOrNull,
  text: (value) => typeof value === "string",
  "a date": (value) => typeof value === "string" && /^\d{4}-\d\d-\d\d$/.test(value),
  "any value": () => true,
};

/**
 * A sum of no values is NULL.
 * @param {unknown} value
 */
export function isIntegerOrNull(value) {
  return typeof value === "bigint" || value === null;
}

/** A view is not the one that the page or its URL expects. */
export class SchemaMismatchError extends Error {
  /**
   * @param {string} message
   * @param {string | null} view
   */
  constructor(message, view) {
    super(message);
    this.view = view;
  }
}

/**
 * @param {string} view
 * @param {string} column
 */
export function describeMissingColumn(view, column) {
  return `The view ${view} has no column “${column}”, which this page needs.`;
}

/**
 * Returns the rows by column name, or throws a `SchemaMismatchError`.
 * @param {Query} query
 * @param {{ columns: string[], rows: unknown[][] }} result
 */
export function readCheckedRows({ view, expectedColumns, refusesOtherColumns }, { columns, rows }) {
  for (const [name, kind] of expectedColumns) {
    const index = columns.indexOf(name);
    if (index < 0) {
      throw new SchemaMismatchError(describeMissingColumn(view, name), view);
    }
    if (!rows.every((row) => VALUE_CHECKS[kind](row[index]))) {
      const message = `The column “${name}” of the view ${view} has a value that is not ${kind}.`;
      throw new SchemaMismatchError(message, view);
    }
  }
  if (refusesOtherColumns && columns.length !== expectedColumns.size) {
    throw new SchemaMismatchError(`The columns of the view ${view} have changed.`, view);
  }
  return rows.map((row) => Object.fromEntries(columns.map((name, index) => [name, row[index]])));
}
