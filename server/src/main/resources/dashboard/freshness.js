/** The line that names the snapshot on the screen and bounds its age. */

import { setText } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { UnreachableError } from "./transport.js";

const STALE_AGE_MILLIS = 10_000;

/** @typedef {{ monotonicMillis: number, wallMillis: number }} ClockReading */

/**
 * @typedef {object} Freshness
 * @property {import("./api.js").Snapshot | null} snapshot null for a screen without figures
 * @property {string | null} warning
 * @property {ClockReading} requestTime when the request for the screen was sent, or its push arrived
 */

/** @returns {ClockReading} */
export function readClocks() {
  return { monotonicMillis: performance.now(), wallMillis: Date.now() };
}

/**
 * @param {Freshness | null} freshness null until the route has been rendered
 * @param {Error | null} failure that of the last request
 */
export function renderFreshness(freshness, failure) {
  const snapshot = freshness?.snapshot;
  const ageMillis = freshness && !snapshot?.isFixed ? computeAgeMillis(freshness) : 0;
  const isStale = ageMillis > STALE_AGE_MILLIS;
  document.body.dataset.stale = String(isStale);

  if (failure instanceof UnreachableError) {
    setText("freshness-label", "Unreachable", "bad");
  } else if (isStale) {
    setText("freshness-label", "Stale", "warning");
  } else if (failure) {
    setText("freshness-label", freshness ? "Retrying" : "No data", "warning");
  } else if (freshness?.warning) {
    setText("freshness-label", freshness.warning, "warning");
  } else if (snapshot?.isFixed) {
    setText("freshness-label", snapshot.tag === null ? "Fixed" : `Tag ${snapshot.tag}`);
  } else {
    setText("freshness-label", freshness ? "Live" : "Loading", freshness ? "good" : "muted");
  }

  const age = snapshot?.isFixed ? formatTime(snapshot.committedAt) : formatAge(ageMillis);
  const source = snapshot ? `Snapshot ${formatCount(snapshot.id)}` : "Status";
  setText("freshness-detail", freshness ? `${source} · ${age}` : "");
}

/**
 * The monotonic clock may stop while the device is suspended, and the wall clock may be set back.
 * @param {Freshness} freshness
 */
function computeAgeMillis({ snapshot, requestTime }) {
  const now = readClocks();
  const elapsedMillis = Math.max(
    now.monotonicMillis - requestTime.monotonicMillis,
    now.wallMillis - requestTime.wallMillis,
  );
  return (snapshot?.stalenessMillis ?? 0) + elapsedMillis;
}

/** @param {number} ageMillis */
function formatAge(ageMillis) {
  if (ageMillis >= Number.MAX_SAFE_INTEGER) {
    return "age unknown";
  }
  const seconds = Math.max(2, Math.ceil(ageMillis / 1000));
  return `at most ${seconds < 120 ? `${seconds} s` : `${formatCount(Math.ceil(seconds / 60))} min`} old`;
}
