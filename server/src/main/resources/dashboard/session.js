/**
 * What a tab keeps across reloads: the bearer token and the highest snapshot id that it has seen.
 * The token's claims only choose what to offer; the node enforces them. Only the node can map the
 * claims of an identity provider's token, so each document asks it.
 */

const TOKEN_KEY = "token";
const SIGN_OUT_REASON_KEY = "sign-out-reason";
const PREVIOUS_CALLER_KEY = "previous-caller";
// Another lake at the same address, such as the next demo, has its own snapshot ids.
const MIN_SNAPSHOT_KEY = `min-snapshot-${document.body.dataset.lakeKey}`;

/** @typedef {{ role: string, filter?: string | null, exp?: number }} Claims */

/** @type {bigint | null} */
let lostSnapshotId = null;

/** @type {Claims | null} */
let mappedClaims = null;

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/**
 * Returns the token's claims. Without a token, a node that answers treats the caller as an admin.
 * @returns {Claims}
 */
export function getClaims() {
  return { role: "admin", ...parseToken(getToken() ?? "")?.claims, ...mappedClaims };
}

/** While this is true, the role and the filter of `getClaims` mean nothing. */
export function needsMappedClaims() {
  const token = parseToken(getToken() ?? "");
  return token !== null && token.algorithm !== "HS256" && mappedClaims === null;
}

/** @param {Claims} claims the answer of `GET /v1/caller` */
export function setMappedClaims(claims) {
  mappedClaims = claims;
}

/**
 * Keeps `token` and returns true, unless it is not a JWT.
 * @param {string} token
 */
export function storeToken(token) {
  const isWellFormed = parseToken(token) !== null;
  if (isWellFormed) {
    sessionStorage.setItem(TOKEN_KEY, token);
  }
  return isWellFormed;
}

/**
 * @param {string} reason shown on the sign-in form; empty if the caller chose to leave
 */
export function removeToken(reason) {
  sessionStorage.setItem(PREVIOUS_CALLER_KEY, reason === "" ? "" : describeCaller());
  sessionStorage.removeItem(TOKEN_KEY);
  sessionStorage.setItem(SIGN_OUT_REASON_KEY, reason);
}

/** Returns whether the tab's last caller has left, so that the URL has another caller's choices. */
export function takeCallerChange() {
  const previousCaller = sessionStorage.getItem(PREVIOUS_CALLER_KEY);
  sessionStorage.removeItem(PREVIOUS_CALLER_KEY);
  return previousCaller !== null && previousCaller !== describeCaller();
}

function describeCaller() {
  const { role, filter } = getClaims();
  return JSON.stringify([role, filter]);
}

export function takeSignOutReason() {
  const reason = sessionStorage.getItem(SIGN_OUT_REASON_KEY) ?? "";
  sessionStorage.removeItem(SIGN_OUT_REASON_KEY);
  return reason;
}

export function getMinSnapshotId() {
  return BigInt(sessionStorage.getItem(MIN_SNAPSHOT_KEY) ?? 0);
}

/** @param {bigint} snapshotId */
export function raiseMinSnapshotId(snapshotId) {
  if (snapshotId > getMinSnapshotId()) {
    sessionStorage.setItem(MIN_SNAPSHOT_KEY, String(snapshotId));
  }
}

/** Lets the figures go backward once, after the lake itself has. */
export function resetSession() {
  lostSnapshotId = getMinSnapshotId();
  sessionStorage.removeItem(MIN_SNAPSHOT_KEY);
}

/** Returns the snapshot that this document's session had before `resetSession`, or null. */
export function getLostSnapshotId() {
  return lostSnapshotId;
}

/**
 * @param {string} token
 * @returns {{ algorithm: string, claims: Partial<Claims> } | null}
 */
function parseToken(token) {
  const [, header = "", payload = ""] = /^([\w-]+)\.([\w-]+)\.[\w-]+$/.exec(token) ?? [];
  try {
    return { algorithm: decodeJson(header).alg, claims: decodeJson(payload) };
  } catch {
    return null;
  }
}

/** @param {string} text in base64url */
function decodeJson(text) {
  const binary = atob(text.replaceAll("-", "+").replaceAll("_", "/"));
  const bytes = Uint8Array.from(binary, (character) => character.charCodeAt(0));
  return JSON.parse(new TextDecoder().decode(bytes));
}
