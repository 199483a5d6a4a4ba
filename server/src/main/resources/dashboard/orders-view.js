/**
 * The orders behind one day of a seller, at the snapshot of the figure that was opened. A seller
 * cannot read a view's definition, so the rows are summed and compared with that figure, and only
 * what adds up is listed. All rows are read once, so paging outlasts the snapshot's retention.
 */

import { isIntegerOrNull } from "./answer-check.js";
import { fetchPage } from "./api.js";
import {
  createMarketplaceQuery,
  fetchCatalogAt,
  loadWithCatalog,
  ORDER_VIEW,
  REVENUE_VIEW,
} from "./catalog.js";
import { getElement, getElementOfType, renderTable, renderTableHead, setText } from "./dom.js";
import { createMoneyFormatter, formatCount, formatDay, formatStoredValue } from "./format.js";
import { addDays, checkDay, describeSeller, formatRoute, selectSeller } from "./route.js";
import { getClaims } from "./session.js";
import { RefusalError } from "./transport.js";

/** @import { Row } from "./api.js" */
/** @import { Dimension } from "./catalog.js" */
/** @import { Route } from "./route.js" */

const PAGE_ROW_COUNT = 200;
const CANCELLED_STATUS = "cancelled";

/** @typedef {Exclude<Awaited<ReturnType<typeof fetchOrders>>, Error>} DayOrders */

/** @type {{ key: string, orders: DayOrders | Error } | null} */
let cached = null;

/** @type {import("./app.js").View} */
export const ordersView = {
  sectionId: "orders-section",
  refreshMillis: 3_000,

  formatTitle: (route) => `Orders of seller ${describeSeller(route) ?? ""}`.trim(),

  loadScreen: (route, signal) =>
    loadWithCatalog(signal, async (catalog) => {
      const { day, currency, snapshot } = route;
      const lacksSeller = route.seller === null && getClaims().role !== "seller";
      if (lacksSeller || day === null || currency === null || snapshot === null) {
        return { redirect: { ...route, view: "seller" } };
      }
      checkDay("day", day);
      if (!/^\d{1,15}$/.test(snapshot)) {
        throw new Error(`The snapshot “${snapshot}” is not a snapshot id.`);
      }
      catalog.requireMarketplaceView(ORDER_VIEW);
      const scope = { ...selectSeller(route), currency };
      const key = JSON.stringify([scope, day, snapshot]);
      if (cached?.key !== key) {
        cached = { key, orders: await fetchOrders(scope, day, BigInt(snapshot), signal) };
      }
      const { orders } = cached;
      if (orders instanceof Error) {
        throw orders;
      }
      const range = { from: day, to: day, dayCount: 1 };
      return {
        snapshot: orders.snapshot,
        exportsByButtonId: {
          "download-orders": {
            view: ORDER_VIEW,
            parameters: orders.parameters,
            snapshot: orders.snapshot,
            scope: { seller: describeSeller(route), currency, range },
          },
        },
        render() {
          setText("orders-title", `${formatDay(day)} · ${currency}`);
          renderOrders(orders, route, createMoneyFormatter(currency));
        },
      };
    }),
};

/**
 * Returns the rows that add up to the day's figure, or an error that no retry can change.
 * @param {import("./api.js").QueryParameters} scope the seller and the currency
 * @param {string} day
 * @param {bigint} snapshotId
 * @param {AbortSignal} signal
 */
async function fetchOrders(scope, day, snapshotId, signal) {
  const catalog = await fetchCatalogAt(snapshotId, signal);
  catalog.requireMarketplaceView(ORDER_VIEW);
  const time = /** @type {Dimension} */ (catalog.findOrderTime());
  const suffix = time.type === "DATE" ? "" : "T00:00:00Z";
  const parameters = {
    ...scope,
    [`${time.name}.gte`]: day + suffix,
    [`${time.name}.lt`]: addDays(day, 1) + suffix,
  };
  const queries = [
    createMarketplaceQuery(REVENUE_VIEW, { ...scope, day, group_by: "currency" }),
    createMarketplaceQuery(ORDER_VIEW, parameters),
  ];
  const { snapshot, results } = await fetchPage(queries, { snapshotId }, signal).catch((error) => {
    throw error instanceof RefusalError && error.status === 410
      ? new Error(
          `Snapshot ${formatCount(snapshotId)} has expired. Open the day again in “Seller”.`,
        )
      : error;
  });
  const [[total], allRows] = results;
  if (total === undefined) {
    return new Error(`${REVENUE_VIEW} counts no order on ${formatDay(day)} at this snapshot.`);
  }
  const rows = [allRows, allRows.filter((row) => row.status !== CANCELLED_STATUS)].find(
    (candidate) =>
      BigInt(candidate.length) === total.order_count &&
      sumRows(candidate, (row) => row.amount_cents) === (total.gross_cents ?? 0n),
  );
  if (rows === undefined) {
    return new Error(
      `The orders of this day are not listed, because they do not add up to its figure: the view ${REVENUE_VIEW} counts other rows or amounts than the table ${ORDER_VIEW} has for that day. “Views” shows the table.`,
    );
  }
  const cancelledCount = allRows.length - rows.length;
  const statuses = cancelledCount > 0 ? [...new Set(rows.map((row) => row.status))] : [];
  return {
    snapshot,
    total,
    rows,
    timeColumn: time.name,
    cancelledCount,
    hasRefunds:
      sumRows(rows, (row) => row.refund_cents) === (total.refund_cents ?? 0n) &&
      sumRows(rows, computeNetCents) === (total.net_cents ?? 0n),
    parameters: {
      ...parameters,
      status: statuses.filter((status) => status !== null),
      "status.is_null": statuses.includes(null) ? "true" : null,
    },
  };
}

/**
 * Skips NULL, as SUM does. Returns null if a value is absent or has another type.
 * @param {Row[]} rows
 * @param {(row: Row) => bigint | null} getValue
 */
function sumRows(rows, getValue) {
  return rows.every((row) => isIntegerOrNull(getValue(row)))
    ? rows.reduce((sum, row) => sum + (getValue(row) ?? 0n), 0n)
    : null;
}

/** @param {Row} row */
function computeNetCents({ amount_cents, refund_cents }) {
  return amount_cents === null ? null : amount_cents - (refund_cents ?? 0n);
}

/**
 * @param {DayOrders} orders
 * @param {Route} route
 * @param {(minorUnits: bigint | null) => string} formatMoney
 */
function renderOrders({ total, rows, timeColumn, cancelledCount, hasRefunds }, route, formatMoney) {
  const notes = [
    cancelledCount > 0 ? `Cancelled, and not counted: ${formatCount(cancelledCount)}.` : "",
    hasRefunds ? "" : "These rows add up to Orders and Gross. They do not give Refunded and Net.",
  ];
  setText("orders-note", notes.join(" ").trim());

  const pageCount = Math.ceil(rows.length / PAGE_ROW_COUNT);
  const pageNumber = Math.min(Math.max(Math.trunc(Number(route.page)) || 1, 1), pageCount);
  const startIndex = (pageNumber - 1) * PAGE_ROW_COUNT;
  const pageRows = rows.slice(startIndex, startIndex + PAGE_ROW_COUNT);
  const amountNames = hasRefunds ? ["Gross", "Refunded", "Net"] : ["Gross"];
  renderTableHead("order-table", ["Order", "Time (UTC)", ...amountNames]);
  const cells = [
    [
      `Total of ${formatCount(total.order_count)}`,
      "",
      ...(hasRefunds
        ? [total.gross_cents, total.refund_cents, total.net_cents]
        : [total.gross_cents]
      ).map(formatMoney),
    ],
    ...pageRows.map((row) => [
      formatStoredValue(row.order_id, false),
      String(Reflect.get(row, timeColumn)).slice(11, 19),
      ...(hasRefunds
        ? [row.amount_cents, row.refund_cents, computeNetCents(row)]
        : [row.amount_cents]
      ).map(formatMoney),
    ]),
  ];
  renderTable("order-table", cells, "");

  getElement("order-pages").hidden = pageCount === 1;
  setText(
    "order-range",
    `${formatCount(startIndex + 1)} to ${formatCount(startIndex + pageRows.length)} of ${formatCount(rows.length)}`,
  );
  for (const [id, target] of /** @type {const} */ ([
    ["previous-orders", pageNumber - 1],
    ["next-orders", pageNumber + 1],
  ])) {
    const link = getElementOfType(id, HTMLAnchorElement);
    link.hidden = target < 1 || target > pageCount;
    link.href = formatRoute({ ...route, page: String(target) });
  }
}
