/**
 * Totals at the newest snapshot or at a tag, the tags, and the last result of `verify`. A tag keeps
 * the views and columns of its time, so the totals follow the answer and never the catalog.
 */

import { isIntegerOrNull, SchemaMismatchError } from "./answer-check.js";
import { fetchPage, fetchStatus, fetchTags } from "./api.js";
import { loadWithCatalog, REFUND_VIEW, REVENUE_VIEW } from "./catalog.js";
import { getElement, renderTable, renderTableHead, setText } from "./dom.js";
import {
  createMoneyFormatter,
  formatCount,
  formatDayRange,
  formatStoredValue,
  formatTime,
} from "./format.js";
import { renderOptions } from "./pickers.js";
import { formatRoute, getDayRange } from "./route.js";
import { RefusalError } from "./transport.js";

/** @import { QueryParameters, Row, Status, Tag } from "./api.js" */

/**
 * @typedef {object} TotalColumn
 * @property {string} label
 * @property {boolean} isAsStored whether the page does not know the column's meaning
 * @property {(currency: string) => string} formatCell
 */

const LISTED_TAG_COUNT = 10;

const REVENUE_LABELS = new Map([
  ["order_count", "Orders"],
  ["gross_cents", "Gross"],
  ["refund_cents", "Refunded"],
  ["net_cents", "Net"],
]);
const REFUND_LABELS = new Map([["refund_cents", "Refunds paid"]]);
const LABELS_BY_VIEW = new Map([
  [REVENUE_VIEW, REVENUE_LABELS],
  [REFUND_VIEW, REFUND_LABELS],
]);

/** @type {import("./app.js").View} */
export const financeView = {
  sectionId: "finance-section",
  // Listing the tags reads the lake.
  refreshMillis: 3_000,

  formatTitle: () => "Finance",

  async loadScreen(route, signal) {
    const [tags, status] = await Promise.all([
      fetchTags(signal),
      fetchStatus(signal),
      // It chooses the links to the other pages.
      loadWithCatalog(signal, async () => {}),
    ]);
    const tag = tags.find(({ name }) => name === route.tag);
    // A range that ended today would change a tag's totals at midnight.
    const range = route.range === "all" ? null : getDayRange(route, tag?.committed_at);
    /** @type {QueryParameters} */
    const filter = range ? { "day.gte": range.from, "day.lte": range.to } : {};
    const page = await fetchTotals(filter, route.tag, signal).catch(recoverFromInvalidQuery);
    const hasFigures = !(page instanceof Error);
    if (hasFigures && route.tag !== null && page.snapshot.id !== tag?.snapshot_id) {
      // A tag in a source's gap is answered at the snapshot of its companion.
      const currentTag = (await fetchTags(signal)).find(({ name }) => name === route.tag);
      if (tag === undefined || currentTag?.snapshot_id !== tag.snapshot_id) {
        throw new Error(`The tag “${route.tag}” was created while it was loading.`);
      }
    }
    const scope = { parameters: filter, scope: { seller: null, currency: null, range } };
    return {
      snapshot: hasFigures ? page.snapshot : null,
      warning: hasFigures ? null : "No data",
      exportsByButtonId: hasFigures
        ? {
            "download-revenue": { ...scope, view: REVENUE_VIEW, snapshot: page.snapshot },
            "download-refunds": { ...scope, view: REFUND_VIEW, snapshot: page.snapshot },
          }
        : undefined,
      render() {
        getElement("finance-figures").hidden = !hasFigures;
        setText("finance-placeholder", hasFigures ? "" : describeFailure(page, route.tag));
        if (hasFigures) {
          const days = range ? formatDayRange(range) : "All time";
          setText(
            "finance-note",
            `${days}. Refunds paid are by the day of payment, the rest by the day of the order, each in its view's time zone.`,
          );
          getElement("download-refunds").hidden = page.results.length < 2;
          renderTotals(page, route.tag);
        }
        renderTags(tags, route);
        renderVerification(status.last_verification, tag);
      },
    };
  },
};

/**
 * Reads both views at one snapshot, or only the revenue if the refunds cannot be read. A view that
 * refuses the labelled measures is read with all its own, and then with those that the refusal
 * names as exact.
 * @param {QueryParameters} filter
 * @param {string | null} tag
 * @param {AbortSignal} signal
 */
async function fetchTotals(filter, tag, signal) {
  /** @type {import("./answer-check.js").Query[]} */
  const queries = [...LABELS_BY_VIEW].map(([view, labels]) => ({
    view,
    parameters: { ...filter, group_by: "currency", measures: [...labels.keys()].join(",") },
    expectedColumns: new Map([["currency", "text"]]),
  }));
  const fixed = tag === null ? null : { tag };
  /** @type {Error | null} */
  let refundFailure = null;
  /** @type {Set<import("./answer-check.js").Query>} */
  const retriedQueries = new Set();
  for (;;) {
    try {
      return { ...(await fetchPage(queries, fixed, signal, false)), refundFailure };
    } catch (error) {
      const refusal = error instanceof RefusalError ? error : null;
      const invalidQuery = refusal?.status === 400 ? queries[refusal.queryIndex] : undefined;
      const exactMeasures = /other measures with measures=(.+)$/.exec(refusal?.detail ?? "")?.[1];
      if (invalidQuery && !retriedQueries.has(invalidQuery)) {
        retriedQueries.add(invalidQuery);
        invalidQuery.parameters.measures = null;
      } else if (invalidQuery?.parameters.measures === null && exactMeasures !== undefined) {
        invalidQuery.parameters.measures = exactMeasures;
      } else if (refundFailure === null) {
        const mayConcernRefunds = refusal?.lacksView || refusal?.view === REFUND_VIEW;
        refundFailure = mayConcernRefunds ? refusal : recoverFromInvalidQuery(error);
        queries.pop();
      } else {
        throw error;
      }
    }
  }
}

/**
 * @param {Error} error
 * @param {string | null} tag
 */
function describeFailure(error, tag) {
  if (error instanceof RefusalError && /\bview=\w+ does not exist/.test(error.detail)) {
    return `${tag === null ? "This lake" : `The tag “${tag}”`} has no view “${error.view}”.`;
  }
  return error.message;
}

/**
 * A missing view or tag leaves the tags and the verification to show.
 * @param {unknown} error
 */
function recoverFromInvalidQuery(error) {
  if (
    error instanceof SchemaMismatchError ||
    (error instanceof RefusalError && [400, 404].includes(error.status))
  ) {
    return error;
  }
  throw error;
}

/**
 * @param {Awaited<ReturnType<typeof fetchTotals>>} page
 * @param {string | null} tag
 */
function renderTotals({ results, columnNames, refundFailure }, tag) {
  const columns = [
    ...listColumns(results[0], columnNames[0], REVENUE_LABELS, ""),
    ...(refundFailure
      ? [{ label: "Refunds paid", isAsStored: false, formatCell: () => "–" }]
      : listColumns(results[1], columnNames[1], REFUND_LABELS, "Refunds paid: ")),
  ];
  const storedLabels = columns.filter((column) => column.isAsStored).map(({ label }) => label);
  const hasStoredColumns = storedLabels.length > 0;
  const notes = [
    hasStoredColumns ? `Shown as stored, not as amounts of money: ${storedLabels.join(", ")}.` : "",
    refundFailure ? `Refunds paid are not shown. ${describeFailure(refundFailure, tag)}` : "",
  ];
  setText("finance-column-note", notes.join(" ").trim());
  const isComplete =
    !hasStoredColumns && columns.length === REVENUE_LABELS.size + REFUND_LABELS.size;
  getElement("finance-table").toggleAttribute("data-usual-columns", isComplete);
  renderTableHead("finance-table", ["Currency", ...columns.map(({ label }) => label)]);
  const currencies = [...new Set(results.flat().map((row) => row.currency))].sort();
  const cells = currencies.map((currency) => [
    currency,
    ...columns.map(({ formatCell }) => formatCell(currency)),
  ]);
  renderTable("finance-table", cells, "No orders or refunds in this range");
}

/**
 * Returns the labelled measures of an answer. If it lacks one, the others stand in as stored.
 * @param {Row[]} rows
 * @param {string[]} columnNames
 * @param {Map<string, string>} labelsByName
 * @param {string} labelPrefix that of the other measures
 * @returns {TotalColumn[]}
 */
function listColumns(rows, columnNames, labelsByName, labelPrefix) {
  const rowsByCurrency = new Map(rows.map((row) => [row.currency, row]));
  const knownNames = [...labelsByName.keys()].filter(
    (name) =>
      columnNames.includes(name) && rows.every((row) => isIntegerOrNull(Reflect.get(row, name))),
  );
  const otherNames =
    knownNames.length < labelsByName.size
      ? columnNames.filter((name) => name !== "currency" && !knownNames.includes(name))
      : [];
  return [...knownNames, ...otherNames].map((name) => {
    const isAsStored = otherNames.includes(name);
    return {
      label: isAsStored ? labelPrefix + name : (labelsByName.get(name) ?? name),
      isAsStored,
      formatCell(currency) {
        const row = rowsByCurrency.get(currency);
        if (isAsStored) {
          return row ? formatStoredValue(Reflect.get(row, name), true) : "–";
        }
        const sum = row ? Reflect.get(row, name) : 0n;
        return name === "order_count" ? formatCount(sum) : createMoneyFormatter(currency)(sum);
      },
    };
  });
}

/**
 * @param {Tag[]} tags
 * @param {import("./route.js").Route} route
 */
function renderTags(tags, route) {
  const newestFirst = tags.toSorted((a, b) => Number(b.snapshot_id - a.snapshot_id));
  const options = newestFirst.map(({ name }) => [name, name]);
  renderOptions("tag", [["", "Newest snapshot"], ...options], route.tag ?? "");
  setText(
    "tag-note",
    tags.length > LISTED_TAG_COUNT
      ? `The newest ${LISTED_TAG_COUNT} of ${formatCount(tags.length)}; “As of” lists all`
      : "The figures at a tag never change",
  );
  const cells = newestFirst
    .slice(0, LISTED_TAG_COUNT)
    .map((tag) => [
      { text: tag.name, href: formatRoute({ ...route, tag: tag.name }) },
      formatCount(tag.snapshot_id),
      formatTime(tag.committed_at),
    ]);
  renderTable("tag-table", cells, "No tags yet");
}

/**
 * @param {Status["last_verification"]} verification
 * @param {Tag | undefined} tag the one whose figures are shown
 */
function renderVerification(verification, tag) {
  if (verification === null) {
    setText("verification", "Not verified yet", "muted");
    setText("verification-detail", "Run “snaproll verify” to see its result here.");
    return;
  }
  const { outcome, difference_count, snapshot_id, reported_at } = verification;
  const result =
    outcome === "equal"
      ? "Every group is equal"
      : `Groups that differ: ${formatCount(difference_count)}`;
  const source = `${formatCount(snapshot_id)}, reported ${formatTime(reported_at)}`;
  if (tag && tag.snapshot_id !== snapshot_id) {
    setText("verification", "The last verification was of another snapshot", "muted");
    setText(
      "verification-detail",
      `${result} at snapshot ${source}`,
      outcome === "equal" ? "" : "bad",
    );
  } else {
    setText("verification", result, outcome === "equal" ? "good" : "bad");
    setText("verification-detail", `Snapshot ${source}`);
  }
}
