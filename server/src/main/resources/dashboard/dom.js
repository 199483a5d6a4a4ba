/**
 * Updates elements in place, so that focus and selected text survive a refresh. Data reaches the
 * page only as text, never as markup.
 */

/** A longer total takes the whole width of a phone. */
const LONG_TOTAL_LENGTH = 16;
const LONG_CELL_LENGTH = 32;

/** @typedef {"good" | "warning" | "bad" | "muted" | ""} Tone */
/** @typedef {string | { text: string, href?: string, tone?: Tone, wraps?: boolean }} Cell */

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 */
export function getElementOfType(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new Error(`index.html has no ${type.name} with id=${id}`);
  }
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return getElementOfType(id, HTMLElement);
}

/**
 * @param {string} id
 * @param {string} text
 * @param {Tone} tone
 */
export function setText(id, text, tone = "") {
  updateText(getElement(id), text, tone);
}

/**
 * Sets a tile's figure, which the style sheet shrinks to one line by its length.
 * @param {string} id
 * @param {string} text
 */
export function setTotal(id, text) {
  setText(id, text);
  getElement(id).style.setProperty("--length", String(text.length));
  getElement(id).toggleAttribute("data-long", text.length > LONG_TOTAL_LENGTH);
}

/**
 * @param {string} id
 * @param {string[]} columnNames
 */
export function renderTableHead(id, columnNames) {
  const row = getElementOfType(id, HTMLTableElement).rows[0];
  while (row.cells.length !== columnNames.length) {
    if (row.cells.length < columnNames.length) {
      row.append(document.createElement("th"));
    } else {
      row.deleteCell(-1);
    }
  }
  columnNames.forEach((name, index) => updateText(row.cells[index], name, ""));
}

/**
 * @param {string} id
 * @param {Cell[][]} rows
 * @param {string} emptyText shown instead of the rows if there are none
 */
export function renderTable(id, rows, emptyText) {
  const table = getElementOfType(id, HTMLTableElement);
  const body = table.tBodies[0] ?? table.createTBody();
  /** @type {Cell[][]} */
  const shownRows = rows.length > 0 ? rows : [[{ text: emptyText, tone: "muted" }]];
  const rowElements = [...body.rows];
  rowElements.slice(shownRows.length).forEach((row) => row.remove());
  shownRows.forEach((cells, rowIndex) => {
    const row = rowElements[rowIndex] ?? body.insertRow();
    if (row.cells.length !== cells.length) {
      row.replaceChildren();
    }
    cells.forEach((cell, index) => renderCell(row.cells[index] ?? row.insertCell(), cell));
    row.cells[0].colSpan = table.rows[0].cells.length - cells.length + 1;
  });
}

/**
 * @param {HTMLTableCellElement} element
 * @param {Cell} cell
 */
function renderCell(element, cell) {
  const { text, href, tone = "", wraps = false } = typeof cell === "string" ? { text: cell } : cell;
  element.toggleAttribute("data-wraps", wraps && text.length > LONG_CELL_LENGTH);
  let link = element.querySelector("a");
  if (href === undefined) {
    link?.remove();
    updateText(element, text, tone);
    return;
  }
  if (!link) {
    link = document.createElement("a");
    element.replaceChildren(link);
  }
  link.href = href;
  updateText(link, text, tone);
}

/**
 * @param {HTMLElement} element
 * @param {string} text
 * @param {Tone} tone
 */
function updateText(element, text, tone) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
  if ((element.dataset.tone ?? "") !== tone) {
    element.dataset.tone = tone;
  }
}
