/** Totals at the newest snapshot or at a tag, the tags, and the last result of `verify`. */

import { fetchPage, fetchStatus, fetchTags, formatQuery } from "./api.js";
import {
  describeMissingRevenue,
  loadWithCatalog,
  MissingViewError,
  REFUND_VIEW,
  REVENUE_VIEW,
} from "./catalog.js";
import { getElement, renderTable, setText } from "./dom.js";
import { createMoneyFormatter, formatCount, formatDayRange, formatTime } from "./format.js";
import { renderOptions } from "./pickers.js";
import { formatRoute, getDayRange } from "./route.js";
import { RefusalError } from "./transport.js";

/** @import { QueryParameters, Row, Status, Tag } from "./api.js" */

const LISTED_TAG_COUNT = 10;

/** @type {import("./app.js").View} */
export const financeView = {
  sectionId: "finance-section",
  // Listing the tags reads the lake.
  refreshMillis: 3_000,

  formatTitle: () => "Finance",

  async loadScreen(route, signal) {
    const [tags, status] = await Promise.all([fetchTags(signal), fetchStatus(signal)]);
    const tag = tags.find(({ name }) => name === route.tag);
    // A range that ended today would change a tag's totals at midnight.
    const range = route.range === "all" ? null : getDayRange(route, tag?.committed_at);
    /** @type {QueryParameters} */
    const filter = range ? { "day.gte": range.from, "day.lte": range.to } : {};
    const page = await loadWithCatalog(signal, (catalog) => {
      if (!catalog.hasMarketplaceView(REVENUE_VIEW)) {
        throw new MissingViewError(describeMissingRevenue());
      }
      const views = [REVENUE_VIEW, ...(catalog.canRead(REFUND_VIEW) ? [REFUND_VIEW] : [])];
      const queries = views.map((view) => formatQuery(view, { ...filter, group_by: "currency" }));
      return fetchPage(queries, route.tag, signal, false);
    }).catch(recoverFromInvalidQuery);
    const hasFigures = !(page instanceof Error);
    if (hasFigures && route.tag !== null && page.snapshot.id !== tag?.snapshot_id) {
      throw new Error(`The tag “${route.tag}” was created while it was loading.`);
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
        setText("finance-placeholder", hasFigures ? "" : page.message);
        if (hasFigures) {
          const days = range ? formatDayRange(range) : "All time";
          setText(
            "finance-note",
            `${days}. Refunds paid are by the day of payment in New York, the rest by the day of the order in UTC.`,
          );
          getElement("download-refunds").hidden = page.results.length < 2;
          renderTotals(page.results[0], page.results.at(1));
        }
        renderTags(tags, route);
        renderVerification(status.last_verification, tag);
      },
    };
  },
};

/**
 * A missing view or tag leaves the tags and the verification to show.
 * @param {unknown} error
 */
function recoverFromInvalidQuery(error) {
  if (
    error instanceof MissingViewError ||
    (error instanceof RefusalError && [400, 404].includes(error.status))
  ) {
    return error;
  }
  throw error;
}

/**
 * @param {Row[]} revenueRows
 * @param {Row[] | undefined} refundRows undefined if their view is not readable
 */
function renderTotals(revenueRows, refundRows) {
  const revenueByCurrency = new Map(revenueRows.map((row) => [row.currency, row]));
  const paidByCurrency = new Map(refundRows?.map((row) => [row.currency, row.refund_cents]));
  const currencies = [...new Set([...revenueByCurrency.keys(), ...paidByCurrency.keys()])].sort();
  const cells = currencies.map((currency) => {
    const formatMoney = createMoneyFormatter(currency);
    const row = revenueByCurrency.get(currency);
    const amounts = [row?.gross_cents, row?.refund_cents, row?.net_cents];
    return [
      currency,
      formatCount(row?.order_count ?? 0n),
      ...amounts.map((amount) => formatMoney(amount ?? 0n)),
      refundRows ? formatMoney(paidByCurrency.get(currency) ?? 0n) : "–",
    ];
  });
  renderTable("finance-table", cells, "No orders or refunds in this range");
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
    setText("verification", "This tag is not the one that was verified", "muted");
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
