/** Requests to the node, and their errors. Numbers are parsed exactly from the JSON text. */

import { getToken } from "./session.js";

export const TIMEOUT_MILLIS = 8_000;
const IDLE_TIMEOUT_MILLIS = 30_000;

/** A request that got an error response. */
export class RefusalError extends Error {
  /**
   * @param {number} status
   * @param {string} detail
   */
  constructor(status, detail) {
    super(describeRefusal(status, detail.replace(/^queries\[\d+\]: /, "")));
    this.status = status;
    this.detail = detail;
    this.queryIndex = Number(/^queries\[(\d+)\]: /.exec(detail)?.[1] ?? -1);
    this.view = /\bview=(\w+)/.exec(detail)?.[1] ?? null;
    // Without the lake, a node cannot confirm that the view is missing.
    this.lacksView =
      status === 404 || (status === 503 && detail.includes("does not know the view"));
    this.lacksSessionSnapshot = status === 503 && /min_snapshot=\d+/.test(detail);
  }
}

/** A request that got no complete response. */
export class UnreachableError extends Error {
  /** @param {unknown} cause */
  constructor(cause) {
    super("The node is unreachable.", { cause });
  }
}

/** A number with a fraction. Arithmetic on it throws, because it would round. */
export class Decimal {
  /** @param {string} text */
  constructor(text) {
    this.text = text;
  }

  toString() {
    return this.text;
  }

  [Symbol.toPrimitive]() {
    return BigInt(this.text);
  }
}

/**
 * @param {number} status
 * @param {string} detail
 */
function describeRefusal(status, detail) {
  if (status === 503 && /min_snapshot=\d+/.test(detail)) {
    return "The node is behind the figures that this tab has already shown.";
  }
  const [, column, value, reason] =
    /^(.+?)(?:\.gte|\.lte)?=(.*) is invalid: (.*)$/s.exec(detail) ?? [];
  if (status === 400 && reason?.includes("is not a dimension of")) {
    return `The view's columns are not those of this page: ${reason}`;
  }
  if (status === 400 && column !== undefined) {
    return `“${value}” is not valid for ${column}: ${reason}`;
  }
  return `The request was refused with status ${status}: ${detail}`;
}

/**
 * Returns when the response's head has arrived.
 * @param {string} path relative, so that a proxy may add a prefix
 * @param {string} accept
 * @param {AbortSignal} signal
 * @param {string} [body] makes it a POST request
 */
export async function sendRequest(path, accept, signal, body) {
  const token = getToken();
  const headers = new Headers({ Accept: accept });
  if (body !== undefined) {
    headers.set("Content-Type", "application/json");
  }
  if (token !== null) {
    headers.set("Authorization", `Bearer ${token}`);
  }
  const method = body === undefined ? "GET" : "POST";
  try {
    return await fetch(path, { method, headers, body, signal, cache: "no-store" });
  } catch (cause) {
    throw new UnreachableError(cause);
  }
}

/**
 * Returns the whole body, or throws the refusal that it has.
 * @param {Response} response
 * @param {string} mediaType the expected one; a proxy may answer with a page of its own
 * @param {() => void} [reportProgress]
 */
export async function readBody(response, mediaType, reportProgress) {
  const progress = new TransformStream({
    transform(chunk, output) {
      reportProgress?.();
      output.enqueue(chunk);
    },
  });
  let content;
  try {
    content = await new Response(response.body?.pipeThrough(progress), response).blob();
  } catch (cause) {
    throw new UnreachableError(cause);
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
 * @param {string} path
 * @param {string} mediaType
 * @param {AbortSignal} signal
 * @param {string} [body]
 * @param {number} idleTimeoutMillis the longest time without a chunk of the response
 */
export async function fetchBody(
  path,
  mediaType,
  signal,
  body,
  idleTimeoutMillis = IDLE_TIMEOUT_MILLIS,
) {
  const idle = new AbortController();
  let timerId = setTimeout(() => idle.abort(), idleTimeoutMillis);
  try {
    const anySignal = AbortSignal.any([signal, idle.signal]);
    return await readBody(await sendRequest(path, mediaType, anySignal, body), mediaType, () => {
      clearTimeout(timerId);
      timerId = setTimeout(() => idle.abort(), idleTimeoutMillis);
    });
  } finally {
    clearTimeout(timerId);
  }
}

/**
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {string} [body]
 */
export async function fetchJson(path, signal, body) {
  const content = await fetchBody(path, "application/json", signal, body, TIMEOUT_MILLIS);
  return parseJson(await content.text());
}

/**
 * Every number becomes a BigInt or a `Decimal`.
 * @param {string} text
 */
export function parseJson(text) {
  return JSON.parse(text, reviveNumber);
}

/**
 * @param {string} _key
 * @param {unknown} value
 * @param {{ source: string }} [context] absent in browsers from before 2025
 */
function reviveNumber(_key, value, context) {
  if (typeof value !== "number") {
    return value;
  }
  if (!context && !Number.isSafeInteger(value)) {
    throw new Error("This browser would round a decimal or a large integer. Use a newer one.");
  }
  const source = context?.source ?? String(value);
  return source.includes(".") ? new Decimal(source) : BigInt(source);
}
