/** The HTTP API. Every integer in an answer becomes a BigInt, parsed from the JSON text. */

import { getClaims, getMinSnapshotId, getToken, raiseMinSnapshotId } from "./session.js";

export const REVENUE_VIEW = "seller_daily_revenue";
export const REFUND_VIEW = "seller_daily_refunds";

const TIMEOUT_MILLIS = 8_000;
const IDLE_TIMEOUT_MILLIS = 30_000;

/** More than a lake commits between two polls, and less than the ids that a restore skips. */
const MAX_UNCHECKED_SNAPSHOT_GAP = 1_000n;

/**
 * A row by column name. It has only the columns of its query.
 * @typedef {object} Row
 * @property {bigint} seller_id
 * @property {string} day
 * @property {string} currency
 * @property {string | null} reason
 * @property {bigint} order_count
 * @property {bigint} refund_count
 * @property {bigint} gross_cents
 * @property {bigint} refund_cents
 * @property {bigint} net_cents
 */

/**
 * @typedef {object} Snapshot
 * @property {bigint} id
 * @property {string} committedAt
 * @property {number} stalenessMillis
 * @property {string | null} tag
 */

/**
 * @typedef {object} Status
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
/** @typedef {Record<string, string | null>} QueryParameters */

/** A request that got an error response. */
export class RefusalError extends Error {
  /**
   * @param {number} status
   * @param {string} detail
   */
  constructor(status, detail) {
    // Only a page that names an unknown view gets 404 with the index of a query.
    super(
      status === 404 && detail.startsWith("queries[")
        ? describeMissingViews()
        : `The request was refused with status ${status}: ${detail}`,
    );
    this.status = status;
    // Without the lake, a node cannot confirm that the view is missing.
    this.lacksView =
      status === 404 || (status === 503 && detail.includes("does not know the view"));
  }
}

function describeMissingViews() {
  return getClaims().role === "seller"
    ? "The revenue figures are not granted to sellers. Ask the marketplace's operator for access."
    : `This lake lacks the marketplace views ${REVENUE_VIEW} and ${REFUND_VIEW}, so there are no figures to show.`;
}

/** An answer of another lake than the one that served the document. */
export class LakeChangeError extends Error {}

/** A request that got no complete response. */
export class UnreachableError extends Error {}

/**
 * @param {string} view
 * @param {QueryParameters} parameters those that are null are omitted
 */
export function formatQuery(view, parameters) {
  const pairs = Object.entries(parameters).flatMap(([name, value]) =>
    value === null ? [] : `${name}=${encodeURIComponent(value)}`,
  );
  return `${view}?${pairs.join("&")}`;
}

/**
 * Answers all `queries` at one snapshot: that of `tag`, or else one that is not older than any
 * that this tab has seen.
 * @param {string[]} queries
 * @param {string | null} tag
 * @param {AbortSignal} signal
 * @returns {Promise<{ snapshot: Snapshot, results: Row[][] }>}
 */
export async function fetchPage(queries, tag, signal) {
  // HAProxy does not repeat a page that has the field "tag", even if it is null.
  const body = JSON.stringify({
    queries,
    tag: tag ?? undefined,
    min_snapshot: Number(getMinSnapshotId()),
  });
  /** @type {{ snapshot_id: bigint, committed_at: string, staleness_ms: bigint, results: { columns: string[], rows: unknown[][] }[] }} */
  const page = await fetchJson("v1/queries", signal, body);
  if (tag === null && page.snapshot_id < getMinSnapshotId()) {
    throw new Error("An answer at an older snapshot was discarded.");
  }
  // A restored lake's id in this lake's session would never be reached here.
  if (
    getMinSnapshotId() > 0n &&
    page.snapshot_id - getMinSnapshotId() > MAX_UNCHECKED_SNAPSHOT_GAP &&
    (await detectLakeChange(signal))
  ) {
    throw new LakeChangeError("This address now serves another lake.");
  }
  raiseMinSnapshotId(page.snapshot_id);
  return {
    snapshot: {
      id: page.snapshot_id,
      committedAt: page.committed_at,
      stalenessMillis: Number(page.staleness_ms),
      tag,
    },
    results: page.results.map(({ columns, rows }) =>
      rows.map(
        (row) => /** @type {Row} */ (Object.fromEntries(columns.map((name, i) => [name, row[i]]))),
      ),
    ),
  };
}

/**
 * @param {AbortSignal} signal
 * @returns {Promise<Status>}
 */
export function fetchStatus(signal) {
  return fetchJson("v1/status", signal);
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

/**
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {string} [body]
 */
async function fetchJson(path, signal, body) {
  const timedSignal = AbortSignal.any([signal, AbortSignal.timeout(TIMEOUT_MILLIS)]);
  const content = await fetchBody(path, "application/json", timedSignal, body);
  return JSON.parse(await content.text(), reviveInteger);
}

/**
 * @param {string} path relative, so that a proxy may add a prefix
 * @param {string} mediaType the expected one; a proxy may answer with a page of its own
 * @param {AbortSignal} signal
 * @param {string} [body] makes it a POST request
 */
async function fetchBody(path, mediaType, signal, body) {
  const token = getToken();
  const headers = new Headers(body === undefined ? {} : { "Content-Type": "application/json" });
  if (token !== null) {
    headers.set("Authorization", `Bearer ${token}`);
  }
  const method = body === undefined ? "GET" : "POST";
  let response, content;
  const idle = new AbortController();
  let timerId = setTimeout(() => idle.abort(), IDLE_TIMEOUT_MILLIS);
  const progress = new TransformStream({
    transform(chunk, output) {
      clearTimeout(timerId);
      timerId = setTimeout(() => idle.abort(), IDLE_TIMEOUT_MILLIS);
      output.enqueue(chunk);
    },
  });
  try {
    const anySignal = AbortSignal.any([signal, idle.signal]);
    response = await fetch(path, { method, headers, body, signal: anySignal, cache: "no-store" });
    content = await new Response(response.body?.pipeThrough(progress), response).blob();
  } catch (cause) {
    throw new UnreachableError("The node is unreachable.", { cause });
  } finally {
    clearTimeout(timerId);
  }
  if (!response.ok) {
    const isProblem = content.type === "application/problem+json";
    const detail = isProblem ? JSON.parse(await content.text()).detail : response.statusText;
    throw new RefusalError(response.status, detail);
  }
  if (!content.type.startsWith(mediaType)) {
    throw new Error(
      `The response has the type '${content.type}', not ${mediaType}. A proxy may have sent it.`,
    );
  }
  return content;
}

/**
 * @param {string} _key
 * @param {unknown} value
 * @param {{ source: string }} [context] absent in browsers from before 2025
 */
function reviveInteger(_key, value, context) {
  if (typeof value !== "number") {
    return value;
  }
  const source = context?.source ?? String(value);
  if (source.includes(".")) {
    // A view may have further DECIMAL measures, so only the use of such a value throws.
    return { [Symbol.toPrimitive]: () => BigInt(source) };
  }
  if (!context && !Number.isSafeInteger(value)) {
    throw new Error("This browser would round an integer above 2^53. Use a newer one.");
  }
  return BigInt(source);
}
