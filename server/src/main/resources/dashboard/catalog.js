/** The views that the caller may read, and which of them refuse reads at present. */

import { describeMissingColumn, SchemaMismatchError } from "./answer-check.js";
import { getClaims } from "./session.js";
import { fetchJson, RefusalError } from "./transport.js";

/** @import { Query, ValueKind } from "./answer-check.js" */

export const REVENUE_VIEW = "seller_daily_revenue";
export const REFUND_VIEW = "seller_daily_refunds";
export const ORDER_VIEW = "orders";

const MAX_AGE_MILLIS = 15_000;
const MAX_REFUSAL_AGE_MILLIS = 3_000;

/**
 * The columns that the marketplace pages read. A view that lacks one is not used.
 * @type {Record<string, { dimensions: string[], measures: string[] }>}
 */
const MARKETPLACE_COLUMNS = {
  [REVENUE_VIEW]: {
    dimensions: ["seller_id", "day", "currency"],
    measures: ["order_count", "gross_cents", "refund_cents", "net_cents"],
  },
  [REFUND_VIEW]: {
    dimensions: ["seller_id", "day", "currency", "reason"],
    measures: ["refund_count", "refund_cents"],
  },
  [ORDER_VIEW]: { dimensions: ["order_id", "seller_id", "currency", "amount_cents"], measures: [] },
  seller_product_sales: {
    dimensions: ["seller_id", "day", "currency", "product_id"],
    measures: ["unit_count", "sales_cents"],
  },
  seller_daily_buyers: { dimensions: ["seller_id", "day"], measures: ["buyer_count"] },
  region_daily_revenue: {
    dimensions: ["region", "day", "currency"],
    measures: ["order_count", "net_cents"],
  },
  category_daily_sales: {
    dimensions: ["category", "day", "currency"],
    measures: ["unit_count", "sales_cents"],
  },
};

/**
 * Measures are integers, and the other dimensions are only displayed.
 * @type {Record<string, ValueKind>}
 */
const DIMENSION_KINDS = { day: "a date", currency: "text", amount_cents: "an integer" };

/**
 * @typedef {object} Dimension
 * @property {string} name
 * @property {string} type
 * @property {{ table: string, column: string } | null} [utc_date_of] absent on a node of release 4
 */

/** @typedef {{ name: string, type: string, rule: string, has_unit: boolean }} Measure */

/**
 * @typedef {object} Rollup
 * @property {string} name
 * @property {Dimension[]} dimensions
 * @property {Measure[]} measures
 * @property {string | null} time_column
 * @property {string | null} unit_column
 */

export class Catalog {
  /** @type {Map<string, { message: string, url: string, timeMillis: number }>} */
  refusalsByView = new Map();
  loadMillis = performance.now();

  /** @param {Rollup[]} rollups */
  constructor(rollups) {
    this.rollups = rollups;
  }

  /** @param {string | null} name */
  findRollup(name) {
    return this.rollups.find((rollup) => rollup.name === name);
  }

  /**
   * Returns why the marketplace pages cannot use a view, or null if they can.
   * @param {string} name a view of the marketplace schemas
   */
  describeMismatch(name) {
    const rollup = this.findRollup(name);
    if (!rollup) {
      return describeMissingView(name);
    }
    const columnNames = [...rollup.dimensions, ...rollup.measures].map((column) => column.name);
    const { dimensions, measures } = MARKETPLACE_COLUMNS[name];
    const missingName = [...dimensions, ...measures].find((other) => !columnNames.includes(other));
    if (missingName !== undefined) {
      return describeMissingColumn(name, missingName);
    }
    return name === ORDER_VIEW && this.findOrderTime() === undefined
      ? `The orders of a day are not listed, because the node does not report “day” of ${REVENUE_VIEW} as the UTC date of a column of ${ORDER_VIEW}. “Views” shows the table.`
      : null;
  }

  /** Returns the column of the orders whose date in UTC is the revenue's day. */
  findOrderTime() {
    const day = this.findRollup(REVENUE_VIEW)?.dimensions.find(({ name }) => name === "day");
    const source = day?.utc_date_of;
    return source?.table === ORDER_VIEW
      ? this.findRollup(ORDER_VIEW)?.dimensions.find(({ name }) => name === source.column)
      : undefined;
  }

  /** A refusal concerns the seller, range and currency of one URL, and may end at any snapshot. */
  removeStaleRefusals() {
    for (const [name, { url, timeMillis }] of this.refusalsByView) {
      if (url !== location.href || performance.now() - timeMillis > MAX_REFUSAL_AGE_MILLIS) {
        this.refusalsByView.delete(name);
      }
    }
  }

  /** @param {string} name a view of the marketplace schemas */
  hasMarketplaceView(name) {
    return this.describeMismatch(name) === null;
  }

  /** @param {string} name a view of the marketplace schemas */
  requireMarketplaceView(name) {
    const mismatch = this.describeMismatch(name);
    if (mismatch !== null) {
      throw new SchemaMismatchError(mismatch, name);
    }
  }

  /**
   * Returns why `canRead` is false, or null.
   * @param {string} name a view of the marketplace schemas
   */
  describeRefusal(name) {
    return this.describeMismatch(name) ?? this.refusalsByView.get(name)?.message ?? null;
  }

  /** @param {string} name a view of the marketplace schemas */
  canRead(name) {
    return this.describeRefusal(name) === null;
  }
}

/**
 * A node does not tell a seller whether a view exists.
 * @param {string} name
 */
export function describeMissingView(name) {
  return getClaims().role === "seller"
    ? `The view “${name}” was renamed or dropped, or is not granted to sellers. Ask the marketplace's operator.`
    : `This lake has no view “${name}”.`;
}

/**
 * Selects only the measures that the pages read, since another may have no value for their groups.
 * @param {string} view a view of the marketplace schemas
 * @param {import("./api.js").QueryParameters & { group_by?: string }} parameters
 * @returns {Query}
 */
export function createMarketplaceQuery(view, parameters) {
  const { dimensions, measures } = MARKETPLACE_COLUMNS[view];
  /** @type {Query["expectedColumns"]} */
  const expectedColumns = new Map(measures.map((name) => [name, "an integer"]));
  for (const name of parameters.group_by?.split(",") ?? dimensions) {
    expectedColumns.set(name, DIMENSION_KINDS[name] ?? "any value");
  }
  return {
    view,
    parameters: { ...parameters, measures: measures.join(",") || null },
    expectedColumns,
  };
}

/**
 * Returns the views that answer at a snapshot, which may have been replaced since.
 * @param {bigint} snapshotId
 * @param {AbortSignal} signal
 */
export async function fetchCatalogAt(snapshotId, signal) {
  return new Catalog((await fetchJson(`v1/views?snapshot=${snapshotId}`, signal)).views);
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
  catalog.removeStaleRefusals();
  document.body.dataset.hasMarketplace = String(catalog.findRollup(REVENUE_VIEW) !== undefined);
  for (;;) {
    try {
      return await load(catalog);
    } catch (error) {
      signal.throwIfAborted();
      cached = null;
      if (!(error instanceof RefusalError || error instanceof SchemaMismatchError)) {
        throw error;
      }
      const isRefusal = error instanceof RefusalError;
      if (previous && (!isRefusal || error.lacksView || error.status === 400)) {
        return loadWithCatalog(signal, load);
      }
      const name = error.view ?? REVENUE_VIEW;
      if (
        name === REVENUE_VIEW ||
        name === ORDER_VIEW ||
        !Object.hasOwn(MARKETPLACE_COLUMNS, name) ||
        !catalog.canRead(name)
      ) {
        throw error;
      }
      catalog.refusalsByView.set(name, {
        message: error.message,
        url: location.href,
        timeMillis: performance.now(),
      });
      cached = catalog;
    }
  }
}
