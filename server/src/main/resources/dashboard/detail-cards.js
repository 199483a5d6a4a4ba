/**
 * The cards of the normalized schema's views, each shown if the caller may read its view. Products
 * and buyers are by seller, because over all sellers the first is a scan and the second has no
 * exact value.
 */

import { createMarketplaceQuery } from "./catalog.js";
import { getElement, renderTable } from "./dom.js";
import { createMoneyFormatter, formatCount } from "./format.js";

/** @import { QueryParameters, Row } from "./api.js" */

/**
 * @typedef {object} Card
 * @property {string} id
 * @property {"seller" | "marketplace"} page
 * @property {string} view
 * @property {QueryParameters} parameters override those of the page
 * @property {(row: Row, formatMoney: (minorUnits: bigint | null) => string) => string[]} formatRow
 */

const TOP_SALES = { order_by: "-sales_cents", limit: "10" };

/** @type {Card[]} */
const CARDS = [
  {
    id: "product",
    page: "seller",
    view: "seller_product_sales",
    parameters: { group_by: "product_id", ...TOP_SALES },
    formatRow: (row, formatMoney) => [
      `Product ${row.product_id}`,
      formatCount(row.unit_count),
      formatMoney(row.sales_cents),
    ],
  },
  {
    id: "buyer",
    page: "seller",
    view: "seller_daily_buyers",
    parameters: { currency: null, group_by: "seller_id", limit: "10" },
    formatRow: (row) => [`Seller ${row.seller_id}`, formatCount(row.buyer_count)],
  },
  {
    id: "region",
    page: "marketplace",
    view: "region_daily_revenue",
    parameters: {
      group_by: "region",
      order_by: "-net_cents",
      limit: "10",
    },
    formatRow: (row, formatMoney) => [
      row.region?.toString() ?? "No region",
      formatCount(row.order_count),
      formatMoney(row.net_cents),
    ],
  },
  {
    id: "category",
    page: "marketplace",
    view: "category_daily_sales",
    parameters: { group_by: "category", ...TOP_SALES },
    formatRow: (row, formatMoney) => [
      row.category?.toString() ?? "No category",
      formatCount(row.unit_count),
      formatMoney(row.sales_cents),
    ],
  },
];

/**
 * Returns the cards' queries by card id.
 * @param {import("./catalog.js").Catalog} catalog
 * @param {string} page
 * @param {QueryParameters} filter the page's seller, days and currency
 */
export function listCardQueries(catalog, page, filter) {
  return Object.fromEntries(
    CARDS.filter((card) => card.page === page && catalog.canRead(card.view)).map((card) => [
      card.id,
      createMarketplaceQuery(card.view, { ...filter, ...card.parameters }),
    ]),
  );
}

/**
 * @param {import("./catalog.js").Catalog} catalog
 * @param {string} page
 * @param {Record<string, Row[] | undefined>} rowsById
 * @param {string} currency
 */
export function renderCards(catalog, page, rowsById, currency) {
  const formatMoney = createMoneyFormatter(currency);
  for (const card of CARDS) {
    const isShown = card.page === page && catalog.findRollup(card.view) !== undefined;
    getElement(`${card.id}-card`).hidden = !isShown;
    renderTable(
      `${card.id}-table`,
      (rowsById[card.id] ?? []).map((row) => card.formatRow(row, formatMoney)),
      catalog.describeRefusal(card.view) ?? "No orders in this range",
    );
  }
}
