/**
 * The CSV buttons. A click belongs to the current selection: it waits for that selection's screen,
 * and the next navigation cancels it. A link could not carry the token, and would leave a truncated
 * file after a failure.
 */

import { fetchCsv } from "./api.js";
import { getElement, setText } from "./dom.js";

const MAX_SCOPE_LENGTH = 32;

/**
 * @typedef {object} Scope
 * @property {string | null} seller null for all, as are `currency` and `range`
 * @property {string | null} currency
 * @property {import("./route.js").DayRange | null} range
 */

/**
 * @typedef {object} CsvExport
 * @property {string} view
 * @property {import("./api.js").QueryParameters} parameters
 * @property {import("./api.js").Snapshot} snapshot
 * @property {Scope | null} scope null unless the view is the marketplace's
 */

/** @import { Selection } from "./app.js" */

/** @param {() => Selection} getSelection */
export function listenToDownloads(getSelection) {
  for (const button of document.querySelectorAll("button.download")) {
    let download = new AbortController();
    button.addEventListener("click", async (event) => {
      if (button.ariaBusy) {
        if (/** @type {MouseEvent} */ (event).detail < 2) {
          download.abort();
        }
        return;
      }
      download = new AbortController();
      button.ariaBusy = "true";
      const status = await saveExport(button, getSelection(), download.signal);
      button.ariaBusy = null;
      if (button.isConnected) {
        showStatus(button, download.signal.aborted ? "The download was cancelled." : status);
      }
    });
  }
}

/**
 * Shows `text` below `button`, or above the tiles while those are hidden.
 * @param {Element} button
 * @param {string} text
 * @param {import("./dom.js").Tone} tone
 */
function showStatus(button, text, tone = "") {
  const status = getElement("download-status");
  const heading = button.checkVisibility({ visibilityProperty: true })
    ? button.parentElement
    : null;
  (heading ?? getElement("stale-notice")).after(status);
  setText("download-status", text, tone);
  if (text !== "" && tone === "") {
    status.scrollIntoView({ block: "nearest" });
  }
}

/**
 * Returns the reason why no file was saved, or the empty string.
 * @param {Element} button
 * @param {Selection} selection
 * @param {AbortSignal} cancellation
 */
async function saveExport(button, selection, cancellation) {
  const signal = AbortSignal.any([selection.controller.signal, cancellation]);
  let fileName = "The file";
  try {
    showStatus(button, "The download starts when the figures have loaded…", "muted");
    await selection.firstLoad.promise;
    signal.throwIfAborted();
    const csvExport = selection.screen?.exportsByButtonId?.[button.id];
    if (!csvExport) {
      throw new Error("This selection has no figures.");
    }
    fileName = formatFileName(csvExport);
    showStatus(button, `Downloading ${fileName}… Click again to cancel.`, "muted");
    const { view, parameters, snapshot } = csvExport;
    const content = await fetchCsv(view, parameters, snapshot.id, signal);
    signal.throwIfAborted();
    const link = document.createElement("a");
    link.href = URL.createObjectURL(content);
    link.download = fileName;
    link.click();
    URL.revokeObjectURL(link.href);
    return "";
  } catch (error) {
    const reason = signal.aborted ? "The selection changed." : /** @type {Error} */ (error).message;
    return `${fileName} was not saved. ${reason}`;
  }
}

/** @param {CsvExport} csvExport */
function formatFileName({ view, scope, snapshot }) {
  const parts = [
    view,
    ...(scope ? listScopeParts(scope) : []),
    snapshot.tag === null ? `snapshot-${snapshot.id}` : `tag-${snapshot.tag}`,
  ];
  return `${parts.join("-").replace(/[^\p{L}\p{N}.,-]/gu, "_")}.csv`;
}

/** @param {Scope} scope */
function listScopeParts({ seller, currency, range }) {
  return [
    seller === null ? "all-sellers" : `seller-${truncateScope(seller)}`,
    currency === null ? "all-currencies" : truncateScope(currency),
    range === null ? "all-time" : `${range.from}-to-${range.to}`,
  ];
}

/**
 * Keeps a file name within the 255 bytes that file systems allow.
 * @param {string} text
 */
function truncateScope(text) {
  return text.length > MAX_SCOPE_LENGTH ? `${text.slice(0, MAX_SCOPE_LENGTH)}...` : text;
}
