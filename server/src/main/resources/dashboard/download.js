import { fetchCsv } from "./api.js";
import { getElement, setText } from "./dom.js";

/**
 * Makes a button save the rows of `view` at the snapshot on the screen. A link could not carry the
 * token, and would leave a truncated file after a failure.
 * @param {string} buttonId
 * @param {string} view
 * @param {import("./api.js").QueryParameters} filter
 * @param {import("./api.js").Snapshot} snapshot
 */
export function bindDownload(buttonId, view, filter, snapshot) {
  const button = getElement(buttonId);
  button.onclick = async () => {
    if (button.ariaBusy) {
      return;
    }
    const fileName = `${view}-${snapshot.tag ?? `snapshot-${snapshot.id}`}.csv`;
    button.ariaBusy = "true";
    setText("download-status", `Downloading ${fileName}…`, "muted");
    try {
      const link = document.createElement("a");
      link.href = URL.createObjectURL(await fetchCsv(view, filter, snapshot.id));
      link.download = fileName;
      link.click();
      URL.revokeObjectURL(link.href);
      setText("download-status", "");
    } catch (error) {
      const { message } = /** @type {Error} */ (error);
      setText("download-status", `${fileName} was not saved. ${message}`);
    } finally {
      button.ariaBusy = null;
    }
  };
}
