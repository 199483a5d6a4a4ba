/** The seller view, and the marketplace view: the same tiles over all sellers, with a ranking. */

import { fetchNamedPage } from "./api.js";
import {
  createMarketplaceQuery,
  loadWithCatalog,
  ORDER_VIEW,
  REFUND_VIEW,
  REVENUE_VIEW,
} from "./catalog.js";
import { listCardQueries, renderCards } from "./detail-cards.js";
import { getElement, renderTable, setText, setTotal } from "./dom.js";
import {
  createMoneyFormatter,
  formatCount,
  formatDay,
  formatDayRange,
  formatShare,
  getMeasure,
} from "./format.js";
import { renderOptions } from "./pickers.js";
import { renderChart } from "./revenue-chart.js";
import { addDays, describeSeller, formatRoute, getDayRange, selectSeller } from "./route.js";
import { getClaims } from "./session.js";

/** @import { Catalog } from "./catalog.js" */
/** @import { Row } from "./api.js" */
/** @import { DayRange, Route } from "./route.js" */

const TOP_SELLER_COUNT = 10;

/** @type {import("./app.js").View} */
export const revenueView = {
  sectionId: "revenue-section",
  refreshMillis: 1_000,

  formatTitle(route) {
    return route.view === "marketplace"
      ? "Marketplace"
      : `Seller ${describeSeller(route) ?? ""}`.trim();
  },

  loadScreen: (route, signal) =>
    loadWithCatalog(signal, (catalog) => loadRevenue(catalog, route, signal)),
};

/**
 * @param {Catalog} catalog
 * @param {Route} route
 * @param {AbortSignal} signal
 * @returns {ReturnType<import("./app.js").View["loadScreen"]>}
 */
async function loadRevenue(catalog, route, signal) {
  const hasOnlyOtherViews = catalog.rollups.length > 0 && !catalog.findRollup(REVENUE_VIEW);
  if (hasOnlyOtherViews && !new URLSearchParams(location.search).has("view")) {
    return { redirect: { ...route, view: "explore" } };
  }
  catalog.requireMarketplaceView(REVENUE_VIEW);
  if (route.seller !== null && !/^-?\d+$/.test(route.seller)) {
    throw new Error(`The seller “${route.seller}” is not a whole number.`);
  }
  const range = getDayRange(route);
  const scope = { ...selectSeller(route), "day.gte": range.from, "day.lte": range.to };
  const filter = { ...scope, currency: route.currency };
  const ranking = { group_by: "seller_id", order_by: "-net_cents", limit: `${TOP_SELLER_COUNT}` };
  const previousDays = {
    "day.gte": addDays(range.from, -range.dayCount),
    "day.lte": addDays(range.from, -1),
  };
  const lacksSeller =
    route.view === "seller" && route.seller === null && getClaims().role !== "seller";

  const hasRefunds = catalog.canRead(REFUND_VIEW);
  /** @type {Record<string, import("./answer-check.js").Query>} */
  const queries = {
    totals: createMarketplaceQuery(REVENUE_VIEW, {
      ...scope,
      group_by: "currency",
      order_by: "-order_count",
    }),
  };
  if (hasRefunds) {
    queries.refundTotals = createMarketplaceQuery(REFUND_VIEW, { ...scope, group_by: "currency" });
  }
  if (route.currency !== null) {
    queries.days = createMarketplaceQuery(REVENUE_VIEW, { ...filter, group_by: "day" });
    queries.previousTotals = createMarketplaceQuery(REVENUE_VIEW, {
      ...filter,
      ...previousDays,
      group_by: "currency",
    });
    if (hasRefunds) {
      queries.reasons = createMarketplaceQuery(REFUND_VIEW, {
        ...filter,
        group_by: "reason",
        order_by: "-refund_cents",
      });
    }
    if (route.view === "marketplace" || lacksSeller) {
      queries.topSellers = createMarketplaceQuery(REVENUE_VIEW, { ...filter, ...ranking });
    }
    Object.assign(queries, lacksSeller ? {} : listCardQueries(catalog, route.view, filter));
  }
  const { snapshot, rows } = await fetchNamedPage(queries, signal);
  const { totals, refundTotals = [], days, previousTotals, reasons, topSellers = [] } = rows;
  const currencies = [...new Set([...totals, ...refundTotals].map((row) => row.currency))];

  if (route.currency === null && currencies.length > 0) {
    return { redirect: { ...route, currency: currencies[0] } };
  }
  if (lacksSeller && topSellers.length > 0) {
    return { redirect: { ...route, seller: String(topSellers[0].seller_id) } };
  }
  const { currency } = route;
  const isEmpty = currency === null || lacksSeller || !currencies.includes(currency);
  const { parameters } = createMarketplaceQuery(REVENUE_VIEW, {
    ...filter,
    group_by: "day,currency",
  });
  const seller = describeSeller(route);
  const csvExport = {
    view: REVENUE_VIEW,
    parameters,
    snapshot,
    scope: { seller, currency, range },
  };
  return {
    snapshot,
    exportsByButtonId: isEmpty ? undefined : { "download-chart": csvExport },
    render() {
      const options = currencies.toSorted().map((code) => [code, code]);
      renderOptions("currency", options, currency ?? "");
      const inCurrency = currency === null ? "" : ` in ${currency}`;
      getElement("revenue-tiles").hidden = isEmpty;
      setText(
        "revenue-placeholder",
        isEmpty ? `No orders${inCurrency} for ${formatDayRange(range)}.` : "",
      );
      if (!isEmpty) {
        const total = totals.find((row) => row.currency === currency);
        renderTotals(total, previousTotals[0], range, currency);
        renderDays(days, range, currency, (day) =>
          formatOrdersUrl(catalog, route, day, snapshot.id),
        );
        renderTopSellers(topSellers, total?.net_cents ?? 0n, route, currency);
        renderReasons(catalog, reasons, currency);
        renderCards(catalog, route.view, rows, currency);
        renderCurrencies(totals, route);
      }
    },
  };
}

/**
 * @param {Row | undefined} total undefined if the range has no orders
 * @param {Row | undefined} previousTotal that of the equally long range before `range`
 * @param {DayRange} range
 * @param {string} currency
 */
function renderTotals(total, previousTotal, range, currency) {
  const formatMoney = createMoneyFormatter(currency);
  const previousDays = range.dayCount === 1 ? "prior day" : `prior ${range.dayCount} days`;
  for (const [id, column, formatValue] of /** @type {const} */ ([
    ["net", "net_cents", formatMoney],
    ["gross", "gross_cents", formatMoney],
    ["orders", "order_count", formatCount],
  ])) {
    const value = getMeasure(total, column);
    const previous = getMeasure(previousTotal, column);
    setTotal(id, formatValue(value));
    if (value === null || previous === null || previous <= 0n) {
      setText(`${id}-change`, `${formatValue(previous)} in the ${previousDays}`);
    } else if (value >= previous) {
      setText(
        `${id}-change`,
        `↑ ${formatShare(value - previous, previous)} vs ${previousDays}`,
        "good",
      );
    } else {
      setText(
        `${id}-change`,
        `↓ ${formatShare(previous - value, previous)} vs ${previousDays}`,
        "bad",
      );
    }
  }
  const refundCents = getMeasure(total, "refund_cents");
  setTotal("refunded", formatMoney(refundCents));
  setText("refunded-share", `${formatShare(refundCents, total?.gross_cents ?? 0n)} of gross sales`);
}

/**
 * @param {Row[]} rows
 * @param {DayRange} range
 * @param {string} currency
 * @param {(day: string) => string | undefined} formatDayUrl
 */
function renderDays(rows, range, currency, formatDayUrl) {
  setText("chart-note", `${formatDayRange(range)} · by order day`);
  const days = Array.from({ length: range.dayCount }, (_, index) => addDays(range.from, index));
  renderChart(days, rows, currency, (day) => {
    const rowIndex = rows.findIndex((row) => row.day === day);
    return getElement("day-table").querySelectorAll("a")[rowIndex];
  });
  const formatMoney = createMoneyFormatter(currency);
  const cells = rows.map((row) => [
    { text: formatDay(row.day), href: formatDayUrl(row.day) },
    formatCount(row.order_count),
    ...[row.gross_cents, row.refund_cents, row.net_cents].map(formatMoney),
  ]);
  renderTable("day-table", cells, "No orders in this range");
}

/**
 * Returns the URL of a seller's orders of one day, if the node says which current rows have that day.
 * @param {Catalog} catalog
 * @param {Route} route
 * @param {string} day
 * @param {bigint} snapshotId that of the day's figure
 */
function formatOrdersUrl(catalog, route, day, snapshotId) {
  return route.view === "seller" && catalog.hasMarketplaceView(ORDER_VIEW)
    ? formatRoute({ ...route, view: "orders", day, snapshot: String(snapshotId) })
    : undefined;
}

/**
 * @param {Row[]} rows
 * @param {bigint} totalNetCents
 * @param {Route} route
 * @param {string} currency
 */
function renderTopSellers(rows, totalNetCents, route, currency) {
  const formatMoney = createMoneyFormatter(currency);
  getElement("top-seller-card").hidden = route.view !== "marketplace";
  const cells = rows.map((row) => [
    {
      text: `Seller ${row.seller_id}`,
      href: formatRoute({ ...route, view: "seller", seller: String(row.seller_id) }),
    },
    formatCount(row.order_count),
    formatMoney(row.net_cents),
    formatShare(row.net_cents, totalNetCents),
  ]);
  renderTable("top-seller-table", cells, "No orders in this range");
}

/**
 * @param {Catalog} catalog
 * @param {Row[] | undefined} rows undefined if the view is not readable
 * @param {string} currency
 */
function renderReasons(catalog, rows, currency) {
  if (rows === undefined) {
    const isHidden = getClaims().role === "seller" && !catalog.findRollup(REFUND_VIEW);
    const reason = isHidden ? "Not available to sellers" : catalog.describeRefusal(REFUND_VIEW);
    renderTable("reason-table", [], reason ?? "");
    return;
  }
  const formatMoney = createMoneyFormatter(currency);
  const totalCents = rows.reduce((sum, row) => sum + (row.refund_cents ?? 0n), 0n);
  const cells = rows.map((row) => [
    row.reason?.toString() ?? { text: "No reason given", tone: /** @type {const} */ ("muted") },
    formatCount(row.refund_count),
    formatMoney(row.refund_cents),
    formatShare(row.refund_cents, totalCents),
  ]);
  renderTable("reason-table", cells, "No refunds in this range");
}

/**
 * @param {Row[]} rows
 * @param {Route} route
 */
function renderCurrencies(rows, route) {
  const cells = rows.map(({ currency, order_count, net_cents }) => [
    { text: currency, href: formatRoute({ ...route, currency }) },
    formatCount(order_count),
    createMoneyFormatter(currency)(net_cents),
  ]);
  renderTable("currency-table", cells, "No orders in this range");
}
