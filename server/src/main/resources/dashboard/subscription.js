/**
 * The tab's one subscription. Whenever a stream ends, the next read opens another, and the status of
 * that request says why. While push fails, as behind a proxy that buffers, pages are polled.
 *
 * A browser has only six HTTP/1.1 connections to a host, for all its tabs. So without multiplexing,
 * a tab that opens a stream tells the others, which close theirs and poll.
 */

import { readClocks } from "./freshness.js";
import { getMinSnapshotId } from "./session.js";
import { fetchJson, parseJson, readBody, sendRequest, TIMEOUT_MILLIS } from "./transport.js";

const PATH = "v1/queries";
const EVENT_STREAM = "text/event-stream";

/** A node sends a heartbeat within 5 s. */
const SILENCE_TIMEOUT_MILLIS = 7_000;
const PUSH_RETRY_MILLIS = 20_000;
const MAX_RECONNECT_DELAY_MILLIS = 1_000;

/** These may concern only the subscription, and not its page. */
const PUSH_REFUSAL_STATUSES = [422, 429, 503];

/**
 * @typedef {object} Answer
 * @property {bigint} snapshot_id
 * @property {string} committed_at
 * @property {bigint} staleness_ms
 * @property {{ columns: string[], rows: unknown[][] }[]} results
 */

/**
 * @typedef {object} Update
 * @property {Answer} answer
 * @property {import("./freshness.js").ClockReading | null} pushTime null if it was polled
 */

class Subscription {
  #controller = new AbortController();
  /** @type {Answer | null} */
  #answer = null;
  /** @type {Update | null} */
  #unreadUpdate = null;
  /** @type {PromiseWithResolvers<void>} */
  #wakeUp = Promise.withResolvers();
  #timerId = setTimeout(() => this.close(), TIMEOUT_MILLIS);

  /**
   * @param {string[]} queries
   * @param {AbortSignal} signal
   */
  constructor(queries, signal) {
    this.key = JSON.stringify(queries);
    this.signal = AbortSignal.any([signal, this.#controller.signal]);
  }

  close() {
    clearTimeout(this.#timerId);
    this.#controller.abort();
    this.#wakeUp.resolve();
  }

  /** Returns the newest unread update, or null when the stream has ended. */
  async takeUpdate() {
    while (this.#unreadUpdate === null && !this.signal.aborted) {
      this.#wakeUp = Promise.withResolvers();
      await this.#wakeUp.promise;
    }
    const update = this.signal.aborted ? null : this.#unreadUpdate;
    this.#unreadUpdate = null;
    return update;
  }

  /** @param {Response} response */
  async receiveEvents(response) {
    const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
    let text = "";
    try {
      for (let part = await reader?.read(); part?.value; part = await reader?.read()) {
        clearTimeout(this.#timerId);
        this.#timerId = setTimeout(() => this.close(), SILENCE_TIMEOUT_MILLIS);
        const events = (text + part.value).split("\n\n");
        text = events.pop() ?? "";
        events.forEach((event) => this.#handleEvent(event));
      }
    } catch {
      // The next request reports the failure, if it lasts.
    } finally {
      this.close();
    }
  }

  /** @param {string} event */
  #handleEvent(event) {
    const heartbeat = /^: snapshot_id=(\d+) staleness_ms=(\d+)/.exec(event);
    if (event.startsWith("id: ")) {
      this.#answer = parseJson(event.slice(event.indexOf("{")));
    } else if (heartbeat && this.#answer) {
      const [snapshot_id, staleness_ms] = heartbeat.slice(1).map(BigInt);
      this.#answer = { ...this.#answer, snapshot_id, staleness_ms };
    } else {
      return;
    }
    this.#unreadUpdate = { answer: /** @type {Answer} */ (this.#answer), pushTime: readClocks() };
    this.#wakeUp.resolve();
  }
}

/** @type {Subscription | null} */
let current = null;
let nextPushAttemptMillis = 0;

const [navigation] = /** @type {PerformanceNavigationTiming[]} */ (
  performance.getEntriesByType("navigation")
);
const isMultiplexed = /^h[23]/.test(navigation.nextHopProtocol);
const streamChannel = new BroadcastChannel("stream-opened");

export function closeSubscription() {
  current?.close();
}

/**
 * Returns the page's answer at the session's snapshot or later. A repeated call waits for the next
 * event or heartbeat.
 * @param {string[]} queries
 * @param {AbortSignal} signal ends the subscription
 * @returns {Promise<Update>}
 */
export async function readLivePage(queries, signal) {
  if (current?.key === JSON.stringify(queries) && !current.signal.aborted) {
    const update = await current.takeUpdate();
    if (update) {
      return update;
    }
    const delayMillis = Math.random() * MAX_RECONNECT_DELAY_MILLIS;
    await new Promise((resolve) => setTimeout(resolve, delayMillis));
  }
  signal.throwIfAborted();
  current?.close();
  const body = JSON.stringify({ queries, min_snapshot: Number(getMinSnapshotId()) });
  const triesPush = !document.hidden && performance.now() >= nextPushAttemptMillis;
  const update = triesPush ? await trySubscribe(queries, body, signal) : null;
  if (update) {
    return update;
  }
  const answer = await fetchJson(PATH, signal, body);
  if (triesPush) {
    nextPushAttemptMillis = performance.now() + PUSH_RETRY_MILLIS;
  }
  return { answer, pushTime: null };
}

/**
 * @param {string[]} queries
 * @param {string} body
 * @param {AbortSignal} signal
 * @returns {Promise<Update | null>}
 */
async function trySubscribe(queries, body, signal) {
  const subscription = new Subscription(queries, signal);
  current = subscription;
  if (!isMultiplexed) {
    streamChannel.postMessage(null);
  }
  const response = await sendRequest(PATH, EVENT_STREAM, subscription.signal, body).catch(
    () => null,
  );
  if (response?.ok && response.headers.get("Content-Type")?.startsWith(EVENT_STREAM)) {
    void subscription.receiveEvents(response);
    return subscription.takeUpdate();
  }
  try {
    if (response === null || PUSH_REFUSAL_STATUSES.includes(response.status)) {
      return null;
    }
    const content = await readBody(response, "application/json");
    return { answer: parseJson(await content.text()), pushTime: null };
  } finally {
    subscription.close();
  }
}

streamChannel.addEventListener("message", () => {
  nextPushAttemptMillis = performance.now() + PUSH_RETRY_MILLIS;
  current?.close();
});
// A message would evict the document from the back/forward cache.
addEventListener("pagehide", () => streamChannel.close());
document.addEventListener("visibilitychange", () => {
  if (document.hidden) {
    current?.close();
  }
});
