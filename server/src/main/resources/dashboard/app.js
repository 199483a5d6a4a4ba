/**
 * Loads the current route, again after each push or poll. At most one load is outstanding: a navigation aborts it, and a screen is
 * rendered from one load in one task, so the tiles never mix snapshots or routes. The previous route's
 * tiles are hidden meanwhile, and a document never outlives its token.
 */

import { SchemaMismatchError } from "./answer-check.js";
import { detectLakeChange, LakeChangeError } from "./api.js";
import { getElement, getElementOfType, setText } from "./dom.js";
import { listenToDownloads } from "./download.js";
import { listenToExploreControls, renderExploreControls } from "./explore-controls.js";
import { exploreView } from "./explore-view.js";
import { financeView } from "./finance-view.js";
import { formatCount } from "./format.js";
import { readClocks, renderFreshness } from "./freshness.js";
import { healthView } from "./health-view.js";
import { ordersView } from "./orders-view.js";
import { listenToPickers, renderPickers } from "./pickers.js";
import { revenueView } from "./revenue-view.js";
import { formatRoute, readRoute } from "./route.js";
import {
  getClaims,
  getLostSnapshotId,
  getToken,
  needsMappedClaims,
  removeToken,
  setMappedClaims,
  storeToken,
  takeCallerChange,
  takeSignOutReason,
} from "./session.js";
import { fetchJson, RefusalError } from "./transport.js";

/** @import { Route, ViewName } from "./route.js" */

/**
 * What a view has loaded.
 * @typedef {object} Screen
 * @property {import("./api.js").Snapshot | null} snapshot
 * @property {Record<string, import("./download.js").CsvExport>} [exportsByButtonId]
 * @property {string | null} [warning] replaces the label "Live"
 * @property {() => void} render
 */

/**
 * The state of one navigation, which the next one aborts and replaces.
 * @typedef {object} Selection
 * @property {AbortController} controller
 * @property {PromiseWithResolvers<void>} firstLoad resolved when a load has ended in any way
 * @property {Screen | null} screen the one that is shown
 */

/**
 * @typedef {object} View
 * @property {string} sectionId
 * @property {number} refreshMillis the delay between two loads, unless the first was pushed
 * @property {(route: Route) => string} formatTitle
 * @property {(route: Route, signal: AbortSignal) => Promise<Screen | { redirect: Route }>} loadScreen
 *   redirects to the route with the defaults that the data suggests
 */

/** @type {Record<ViewName, View>} */
const VIEWS = {
  seller: revenueView,
  marketplace: revenueView,
  orders: ordersView,
  explore: exploreView,
  finance: financeView,
  health: healthView,
};
const AGE_REFRESH_MILLIS = 250;
const CALLER_RETRY_MILLIS = 2_000;

let selection = createSelection();
/** @type {ViewName | null} */
let renderedViewName = null;
/** @type {import("./freshness.js").Freshness | null} */
let freshness = null;
/** @type {Error | null} */
let failure = null;
const listeners = new AbortController();
const ageTimerId = setInterval(() => renderFreshness(freshness, failure), AGE_REFRESH_MILLIS);

/** @returns {Selection} */
function createSelection() {
  return { controller: new AbortController(), firstLoad: Promise.withResolvers(), screen: null };
}

/** @param {"loading" | "reloading" | "ready" | "failed" | "signed-out"} state */
function setState(state) {
  document.body.dataset.state = state;
}

/** @param {"loading" | "reloading" | "failed"} state */
function hideScreen(state) {
  selection.screen = null;
  freshness = null;
  setState(state);
}

/** @param {Error | null} error */
function setFailure(error) {
  failure = error;
  const consequence = freshness ? " The last answer is shown until a retry succeeds." : "";
  setText("failure", error ? error.message.replace(/\.?$/, ".") + consequence : "");
  renderFreshness(freshness, failure);
}

/** @param {string} url */
function navigateTo(url) {
  history.pushState(null, "", url);
  openRoute();
}

function openRoute() {
  selection.controller.abort();
  selection = createSelection();
  if (needsMappedClaims()) {
    void loadMappedClaims(selection.controller.signal);
    return;
  }
  if (getToken() !== null && takeCallerChange()) {
    history.replaceState(null, "", formatRoute({ ...readRoute(), currency: null }));
  }
  setText("download-status", "");
  renderLoadingRoute(readRoute());
  void pollSelection(selection);
}

/**
 * Opens the route once the node has described the caller.
 * @param {AbortSignal} signal
 */
async function loadMappedClaims(signal) {
  hideScreen("loading");
  getElement("sign-out").hidden = false;
  while (!signal.aborted) {
    try {
      const claims = await fetchJson("v1/caller", signal);
      signal.throwIfAborted();
      setMappedClaims(claims);
      openRoute();
    } catch (error) {
      if (!signal.aborted) {
        handleFailure(/** @type {Error} */ (error));
        await new Promise((resolve) => setTimeout(resolve, CALLER_RETRY_MILLIS));
      }
    }
  }
}

/** @param {Route} route */
function renderLoadingRoute(route) {
  const view = VIEWS[route.view];
  hideScreen(route.view === renderedViewName ? "reloading" : "loading");
  setFailure(null);
  setText("title", view.formatTitle(route));
  document.title = `${view.formatTitle(route)} · snaproll`;
  getElement("sign-out").hidden = getToken() === null;
  renderPickers(route);
  if (route.view === "explore") {
    renderExploreControls(route);
  } else {
    getElement("explore-controls").hidden = true;
  }
  for (const section of document.querySelectorAll("section")) {
    section.hidden = section.id !== view.sectionId;
  }
}

/** @param {Selection} polled */
async function pollSelection({ controller: { signal }, firstLoad }) {
  while (!signal.aborted) {
    try {
      await refreshScreen(signal);
    } catch (error) {
      if (!signal.aborted) {
        handleFailure(/** @type {Error} */ (error));
      }
    }
    firstLoad.resolve();
    // The session's snapshot id means nothing in a restored or new lake.
    if (
      failure instanceof LakeChangeError ||
      (failure instanceof RefusalError && (await detectLakeChange(signal).catch(() => false)))
    ) {
      clearDocument();
      location.reload();
    }
    if (failure || !freshness?.snapshot?.pushTime) {
      await new Promise((resolve) => setTimeout(resolve, VIEWS[readRoute().view].refreshMillis));
    }
    // A hidden tab gets no animation frame, so it sends no requests.
    await new Promise(requestAnimationFrame);
  }
}

/** @param {AbortSignal} signal */
async function refreshScreen(signal) {
  const route = readRoute();
  const startTime = readClocks();
  const screen = await VIEWS[route.view].loadScreen(route, signal);
  signal.throwIfAborted();
  if ("redirect" in screen) {
    history.replaceState(null, "", formatRoute(screen.redirect));
    renderLoadingRoute(screen.redirect);
    await refreshScreen(signal);
    return;
  }
  const requestTime = screen.snapshot?.pushTime ?? startTime;
  setState("ready");
  screen.render();
  selection.screen = screen;
  renderedViewName = route.view;
  freshness = { snapshot: screen.snapshot, warning: screen.warning ?? null, requestTime };
  setFailure(null);
  renderRewindNotice();
  performance.clearMeasures("refresh");
  performance.measure("refresh", { start: requestTime.monotonicMillis });
}

function renderRewindNotice() {
  const lostId = getLostSnapshotId();
  if (lostId !== null) {
    setText(
      "rewind-notice",
      `The lake was recovered from an earlier copy. The figures that this tab showed at snapshot ${formatCount(lostId)} may have had later events.`,
    );
  }
}

/** @param {Error} error */
function handleFailure(error) {
  if (error instanceof RefusalError && error.status === 401) {
    requestToken();
    return;
  }
  // The tiles belong to another route or name no snapshot, or their view was revoked, dropped or replaced.
  if (
    !freshness?.snapshot ||
    error instanceof SchemaMismatchError ||
    (error instanceof RefusalError && [403, 404].includes(error.status))
  ) {
    renderedViewName = null;
    hideScreen("failed");
  }
  setFailure(error);
}

function requestToken() {
  selection.controller.abort();
  if (getToken() !== null) {
    const isExpired = (getClaims().exp ?? Infinity) * 1000 <= Date.now();
    signOut(
      isExpired
        ? "The token has expired. Enter a new one."
        : "This cluster does not accept that token. Check that you pasted all of it, or ask the marketplace's operator for a new one.",
    );
    return;
  }
  setState("signed-out");
  document.title = "Sign in · snaproll";
  setText("sign-in-error", takeSignOutReason());
  getElement("token").focus();
}

/** @param {string} reason shown on the sign-in form */
function signOut(reason) {
  removeToken(reason);
  clearDocument();
  location.reload();
}

/**
 * A document stays on the screen during a reload, and in the back/forward cache while the tab's
 * token changes. After this call, only a reload makes it usable again.
 */
function clearDocument() {
  selection.controller.abort();
  listeners.abort();
  clearInterval(ageTimerId);
  document.title = "snaproll";
  document.body.replaceChildren();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = getElementOfType("token", HTMLInputElement);
  if (storeToken(input.value.trim())) {
    input.value = "";
    openRoute();
  } else {
    setText("sign-in-error", "This is not a token. Paste all three parts, with the dots.");
  }
});
getElement("sign-out").addEventListener("click", () => signOut(""));
document.addEventListener("click", (event) => {
  const opensNewTab = event.ctrlKey || event.metaKey || event.shiftKey || event.altKey;
  if (event.target instanceof HTMLAnchorElement && !opensNewTab) {
    event.preventDefault();
    navigateTo(event.target.href);
  }
});
addEventListener("popstate", openRoute, { signal: listeners.signal });
// A hidden tab's timer may last have run a minute ago.
document.addEventListener("visibilitychange", () => renderFreshness(freshness, failure), {
  signal: listeners.signal,
});
addEventListener("pagehide", clearDocument);
addEventListener("pageshow", (event) => {
  if (event.persisted) {
    location.reload();
  }
});
listenToPickers(navigateTo, () => selection.screen?.snapshot ?? null, listeners.signal);
listenToExploreControls(navigateTo, listeners.signal);
listenToDownloads(() => selection);
openRoute();
