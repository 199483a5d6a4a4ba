/** The operations of the HTTP API, within the tab's session. */

import { readCheckedRows } from "./answer-check.js";
import { getMinSnapshotId, raiseMinSnapshotId, resetSession } from "./session.js";
import { closeSubscription, readLivePage } from "./subscription.js";
import { fetchBody, fetchJson, RefusalError } from "./transport.js";

/** @import { Query } from "./answer-check.js" */

/** More than a lake commits between two polls, and less than the ids that a restore skips. */
const MAX_UNCHECKED_SNAPSHOT_GAP = 1_000n;

/**
 * A row by column name. It has only the columns of its query.
 * @typedef {object} Row
 * @property {bigint} seller_id
 * @property {string} day
 * @property {string} currency
 * @property {string | null} reason
 * @property {bigint | null} order_count
 * @property {bigint | null} refund_count
 * @property {bigint | null} gross_cents
 * @property {bigint | null} refund_cents
 * @property {bigint | null} net_cents
 * @property {bigint} product_id
 * @property {string | null} region
 * @property {string | null} category
 * @property {bigint | null} unit_count
 * @property {bigint | null} sales_cents
 * @property {bigint | null} buyer_count
 * @property {string} order_id
 * @property {string | null} status
 * @property {bigint | null} amount_cents
 */

/**
 * @typedef {object} Snapshot
 * @property {bigint} id
 * @property {string} committedAt
 * @property {number} stalenessMillis
 * @property {string | null} tag
 * @property {boolean} isFixed whether a tag or an id chose it, so that it has no age
 * @property {import("./freshness.js").ClockReading | null} pushTime null if it was polled
 */

/**
 * @typedef {object} Status
 * @property {string} lake_id
 * @property {string} node_id
 * @property {string | null} leader_id
 * @property {boolean} lake_available
 * @property {bigint} committed_snapshot_id
 * @property {bigint | null} visible_snapshot_id
 * @property {bigint} oldest_retained_snapshot_id
 * @property {{ outcome: string, snapshot_id: bigint, difference_count: bigint, reported_at: string } | null} last_verification
 * @property {{ node_id: string, url: string, roles: string[], live: boolean, drained: boolean }[]} nodes
 * @property {{ name: string, state: string, lag_ms: bigint, retained_log_bytes: bigint }[]} sources
 * @property {string[]} missing_node_ids
 * @property {{ node_id: string, snapshot_id: bigint }[]} shards
 */

/** @typedef {{ name: string, snapshot_id: bigint, committed_at: string }} Tag */
/** @typedef {Record<string, string | string[] | null>} QueryParameters */
/** @typedef {{ tag?: string, snapshotId?: bigint }} FixedSnapshot */

/** An answer of another lake than the one that served the document. */
export class LakeChangeError extends Error {
  constructor() {
    super("This address now serves another lake.");
  }
}

/** The session's snapshot was committed before this time. */
let sessionTimeMillis = performance.now();

/** @type {string | null} */
let confirmedLakeId = null;

/**
 * @param {string} view
 * @param {QueryParameters} parameters those that are null are omitted, and a list repeats its name
 */
function formatQuery(view, parameters) {
  const pairs = Object.entries(parameters).flatMap(([name, value]) =>
    [value ?? []].flat().map((item) => `${encodeURIComponent(name)}=${encodeURIComponent(item)}`),
  );
  return `${encodeURIComponent(view)}?${pairs.join("&")}`;
}

/**
 * Answers all `queries` at one snapshot: `fixed`, or else one that is not older than any that this
 * tab has seen. With `subscribes`, a repeated call waits for the next push.
 * @param {Query[]} queries
 * @param {FixedSnapshot | null} fixed
 * @param {AbortSignal} signal
 * @param {boolean} subscribes false for a page that is read once, or polled with other data
 * @returns {Promise<{ snapshot: Snapshot, results: Row[][], columnNames: string[][] }>}
 */
export async function fetchPage(queries, fixed, signal, subscribes = fixed === null) {
  const texts = queries.map(({ view, parameters }) => formatQuery(view, parameters));
  const { answer: page, pushTime } = await (
    subscribes ? readLivePage(texts, signal) : readPageOnce(texts, fixed, signal)
  ).catch(async (error) => {
    if (error instanceof RefusalError && error.lacksSessionSnapshot) {
      await resetSessionIfRewound(texts, signal);
    }
    throw error;
  });
  if (fixed === null && page.snapshot_id < getMinSnapshotId()) {
    throw new Error("An answer at an older snapshot was discarded.");
  }
  // A restored lake's id in this lake's session would never be reached here.
  if (
    getMinSnapshotId() > 0n &&
    page.snapshot_id - getMinSnapshotId() > MAX_UNCHECKED_SNAPSHOT_GAP &&
    (await detectLakeChange(signal))
  ) {
    throw new LakeChangeError();
  }
  raiseMinSnapshotId(page.snapshot_id);
  sessionTimeMillis = performance.now();
  return {
    snapshot: {
      id: page.snapshot_id,
      committedAt: page.committed_at,
      stalenessMillis: Number(page.staleness_ms),
      tag: fixed?.tag ?? null,
      isFixed: fixed !== null,
      pushTime,
    },
    columnNames: page.results.map(({ columns }) => columns),
    results: readResults(queries, page),
  };
}

/**
 * @param {Query[]} queries
 * @param {import("./subscription.js").Answer} answer
 */
function readResults(queries, { results }) {
  try {
    return queries.map((query, i) => /** @type {Row[]} */ (readCheckedRows(query, results[i])));
  } catch (error) {
    // The next attempt must not wait for a push.
    closeSubscription();
    throw error;
  }
}

/**
 * Like `fetchPage` at the newest snapshot, with the rows under the names of their queries.
 * @param {Record<string, Query>} queriesByName
 * @param {AbortSignal} signal
 */
export async function fetchNamedPage(queriesByName, signal) {
  const { snapshot, results } = await fetchPage(Object.values(queriesByName), null, signal);
  const names = Object.keys(queriesByName);
  return { snapshot, rows: Object.fromEntries(names.map((name, index) => [name, results[index]])) };
}

/**
 * @param {string[]} queries
 * @param {FixedSnapshot | null} fixed
 * @param {AbortSignal} signal
 * @returns {Promise<import("./subscription.js").Update>}
 */
async function readPageOnce(queries, fixed, signal) {
  // HAProxy does not repeat a page that has the field "tag", even if it is null.
  const body = JSON.stringify({
    queries,
    tag: fixed?.tag,
    snapshot: fixed?.snapshotId === undefined ? undefined : Number(fixed.snapshotId),
    min_snapshot: Number(getMinSnapshotId()),
  });
  return { answer: await fetchJson("v1/queries", signal, body), pushTime: null };
}

/**
 * A lake that was recovered from a copy has its old id, and lacks the session's snapshot for good.
 * A node that only lags cannot report an earlier snapshot as the newest after the session's existed.
 * @param {string[]} queries
 * @param {AbortSignal} signal
 */
async function resetSessionIfRewound(queries, signal) {
  const elapsedMillis = performance.now() - sessionTimeMillis;
  const answer = await fetchJson("v1/queries", signal, JSON.stringify({ queries })).catch(
    () => null,
  );
  if (
    answer !== null &&
    answer.snapshot_id < getMinSnapshotId() &&
    answer.staleness_ms < elapsedMillis &&
    !(await detectLakeChange(signal))
  ) {
    resetSession();
  }
}

/**
 * @param {AbortSignal} signal
 * @returns {Promise<Status>}
 */
export async function fetchStatus(signal) {
  const status = await fetchJson("v1/status", signal);
  if (status.lake_id !== confirmedLakeId && (await detectLakeChange(signal))) {
    throw new LakeChangeError();
  }
  confirmedLakeId = status.lake_id;
  return status;
}

/**
 * @param {AbortSignal} signal
 * @returns {Promise<Tag[]>}
 */
export async function fetchTags(signal) {
  return (await fetchJson("v1/tags", signal)).tags;
}

/**
 * @param {string} view
 * @param {QueryParameters} parameters
 * @param {bigint} snapshotId
 * @param {AbortSignal} signal
 */
export function fetchCsv(view, parameters, snapshotId, signal) {
  const query = formatQuery(view, { ...parameters, snapshot: String(snapshotId), format: "csv" });
  return fetchBody(`v1/rollups/${query}`, "text/csv", signal);
}

/**
 * Returns whether this address now serves another lake than the one that served the document.
 * @param {AbortSignal} signal
 */
export async function detectLakeChange(signal) {
  const page = await (await fetchBody("./", "text/html", signal)).text();
  const lakeKey = /data-lake-key="(\w+)"/.exec(page)?.[1];
  return lakeKey !== undefined && lakeKey !== document.body.dataset.lakeKey;
}
