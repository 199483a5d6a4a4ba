/** The views that the caller may read, and which of them refuse reads at present. */

import { getClaims } from "./session.js";
import { fetchJson, RefusalError } from "./transport.js";

export const REVENUE_VIEW = "seller_daily_revenue";
export const REFUND_VIEW = "seller_daily_refunds";

const MAX_AGE_MILLIS = 15_000;

/**
 * The columns that the marketplace pages read. A view that lacks one counts as absent.
 * @type {Record<string, string[]>}
 */
const MARKETPLACE_COLUMNS = {
  [REVENUE_VIEW]: [
    "seller_id",
    "currency",
    "order_count",
    "gross_cents",
    "refund_cents",
    "net_cents",
  ],
  [REFUND_VIEW]: ["seller_id", "currency", "reason", "refund_count", "refund_cents"],
  seller_product_sales: ["seller_id", "currency", "product_id", "unit_count", "sales_cents"],
  seller_daily_buyers: ["seller_id", "buyer_count"],
  region_daily_revenue: ["region", "currency", "order_count", "net_cents"],
  category_daily_sales: ["category", "currency", "unit_count", "sales_cents"],
};

/** @typedef {{ name: string, type: string }} Dimension */
/** @typedef {{ name: string, type: string, rule: string, has_unit: boolean }} Measure */

/**
 * @typedef {object} Rollup
 * @property {string} name
 * @property {Dimension[]} dimensions
 * @property {Measure[]} measures
 * @property {string | null} time_column
 * @property {string | null} unit_column
 */

/** The route needs a view that the catalog lacks. */
export class MissingViewError extends Error {}

export class Catalog {
  /** @type {Map<string, string>} */
  refusalsByView = new Map();
  loadMillis = performance.now();

  /** @param {Rollup[]} rollups */
  constructor(rollups) {
    this.rollups = rollups;
  }

  /** @param {string} name a view of the marketplace schemas */
  hasMarketplaceView(name) {
    const rollup = this.rollups.find((candidate) => candidate.name === name);
    const columns = [...(rollup?.dimensions ?? []), ...(rollup?.measures ?? [])];
    return ["day", ...MARKETPLACE_COLUMNS[name]].every((expected) =>
      columns.some((column) => column.name === expected),
    );
  }

  /** @param {string} name a view of the marketplace schemas */
  canRead(name) {
    return this.hasMarketplaceView(name) && !this.refusalsByView.has(name);
  }
}

export function describeMissingRevenue() {
  return getClaims().role === "seller"
    ? "The revenue figures are not granted to sellers. Ask the marketplace's operator for access."
    : `This lake lacks the marketplace's view ${REVENUE_VIEW}. “Views” shows the ones that it has.`;
}

/** @type {Catalog | null} */
let cached = null;

/**
 * Runs `load` with the catalog, and again if the schema has changed or if a view other than the
 * revenue's refuses its read. Such a view must not hide the rest of its page.
 * @template T
 * @param {AbortSignal} signal
 * @param {(catalog: Catalog) => Promise<T>} load
 * @returns {Promise<T>}
 */
export async function loadWithCatalog(signal, load) {
  const previous = cached && performance.now() - cached.loadMillis < MAX_AGE_MILLIS ? cached : null;
  const catalog = previous ?? new Catalog((await fetchJson("v1/views", signal)).views);
  cached = catalog;
  document.body.dataset.hasMarketplace = String(catalog.hasMarketplaceView(REVENUE_VIEW));
  for (;;) {
    try {
      return await load(catalog);
    } catch (error) {
      signal.throwIfAborted();
      cached = null;
      if (!(error instanceof RefusalError)) {
        throw error;
      }
      if (previous && (error.lacksView || error.status === 400)) {
        return loadWithCatalog(signal, load);
      }
      const name = /\bview=(\w+)/.exec(error.detail)?.[1] ?? REVENUE_VIEW;
      if (
        name === REVENUE_VIEW ||
        !Object.hasOwn(MARKETPLACE_COLUMNS, name) ||
        !catalog.canRead(name)
      ) {
        throw error;
      }
      catalog.refusalsByView.set(name, error.message);
      cached = catalog;
    }
  }
}
