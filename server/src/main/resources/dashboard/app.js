/**
 * Polls the current route. At most one load is outstanding: a navigation aborts it, and a screen is
 * rendered from one load in one task, so the tiles never mix snapshots or routes.
 */

import { RefusalError } from "./api.js";
import { getElement, getElementOfType, setText } from "./dom.js";
import { financeView } from "./finance-view.js";
import { readClocks, renderFreshness } from "./freshness.js";
import { healthView } from "./health-view.js";
import { listenToPickers, renderPickers } from "./pickers.js";
import { revenueView } from "./revenue-view.js";
import { formatRoute, readRoute } from "./route.js";
import { getClaims, getToken, signOut, storeToken, takeSignOutReason } from "./session.js";

/** @import { Route, ViewName } from "./route.js" */

/**
 * What a view has loaded, or the route with the defaults that the data suggests.
 * @typedef {{ snapshot: import("./api.js").Snapshot | null, render(): void } | { redirect: Route }} Screen
 */

/**
 * @typedef {object} View
 * @property {string} sectionId
 * @property {number} refreshMillis the delay between one load and the next
 * @property {(route: Route) => string} formatTitle
 * @property {(route: Route, signal: AbortSignal) => Promise<Screen>} loadScreen
 */

/** @type {Record<ViewName, View>} */
const VIEWS = {
  seller: revenueView,
  marketplace: revenueView,
  finance: financeView,
  health: healthView,
};
const AGE_REFRESH_MILLIS = 250;

let polling = new AbortController();
/** @type {ViewName | null} */
let renderedViewName = null;
/** @type {import("./freshness.js").Freshness | null} */
let freshness = null;
/** @type {Error | null} */
let failure = null;

/** @param {"loading" | "reloading" | "ready" | "failed" | "signed-out"} state */
function setState(state) {
  document.body.dataset.state = state;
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
  polling.abort();
  polling = new AbortController();
  const route = readRoute();
  const view = VIEWS[route.view];
  freshness = null;
  setFailure(null);
  setState(route.view === renderedViewName ? "reloading" : "loading");
  setText("download-status", "");
  setText("title", view.formatTitle(route));
  document.title = `${view.formatTitle(route)} · snaproll`;
  getElement("sign-out").hidden = getToken() === null;
  renderPickers(route);
  for (const section of document.querySelectorAll("section")) {
    section.hidden = section.id !== view.sectionId;
  }
  void pollRoute(route, polling.signal);
}

/**
 * @param {Route} route
 * @param {AbortSignal} signal
 */
async function pollRoute(route, signal) {
  while (!signal.aborted) {
    try {
      await refreshScreen(route, signal);
    } catch (error) {
      if (!signal.aborted) {
        handleFailure(/** @type {Error} */ (error));
      }
    }
    await new Promise((resolve) => setTimeout(resolve, VIEWS[route.view].refreshMillis));
    // A hidden tab gets no animation frame, so it sends no requests.
    await new Promise(requestAnimationFrame);
  }
}

/**
 * @param {Route} route
 * @param {AbortSignal} signal
 */
async function refreshScreen(route, signal) {
  const requestTime = readClocks();
  const screen = await VIEWS[route.view].loadScreen(route, signal);
  signal.throwIfAborted();
  if ("redirect" in screen) {
    history.replaceState(null, "", formatRoute(screen.redirect));
    openRoute();
    return;
  }
  setState("ready");
  screen.render();
  renderedViewName = route.view;
  freshness = { snapshot: screen.snapshot, requestTime };
  setFailure(null);
  performance.clearMeasures("refresh");
  performance.measure("refresh", { start: requestTime.monotonicMillis });
}

/** @param {Error} error */
function handleFailure(error) {
  if (error instanceof RefusalError && error.status === 401) {
    requestToken(error);
    return;
  }
  if (freshness === null) {
    // The tiles belong to another route.
    renderedViewName = null;
    setState("failed");
  }
  setFailure(error);
}

/** @param {RefusalError} refusal */
function requestToken(refusal) {
  polling.abort();
  if (getToken() !== null) {
    const isExpired = (getClaims().exp ?? Infinity) * 1000 <= Date.now();
    signOut(isExpired ? "The token has expired. Enter a new one." : refusal.message);
    return;
  }
  setState("signed-out");
  document.title = "Sign in · snaproll";
  setText("sign-in-error", takeSignOutReason());
  getElement("token").focus();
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
addEventListener("popstate", openRoute);
listenToPickers(navigateTo);
setInterval(() => renderFreshness(freshness, failure), AGE_REFRESH_MILLIS);
openRoute();
