// Tables that show one page of rows at a time.
/** @import { Child } from "./dom.js" */
import { createBox, createButton, createElement, StatefulElement } from "./dom.js";
import { formatCount } from "./format.js";

/** @typedef {{offset: number, limit: number}} Range */
/** @typedef {{rows: Child[][], total: number}} Page */

const PAGE_SIZE = 50;

class PagedTable extends StatefulElement {
  offset = 0;
}
customElements.define("paged-table", PagedTable);

/**
 * Returns a table of items that are all in memory.
 * @template Item
 * @param {string[]} headers
 * @param {Item[]} items
 * @param {(item: Item) => Child[]} createCells
 */
export function createTable(headers, items, createCells) {
  const element = new PagedTable();
  element.className = "stack compact";
  element.createContent = (/** @type {PagedTable} */ table) => {
    table.offset = Math.min(table.offset, getLastOffset(items.length));
    const rows = items.slice(table.offset, table.offset + PAGE_SIZE).map(createCells);
    return createPage(headers, { rows, total: items.length }, table.offset, (offset) => {
      table.offset = offset;
      table.renderContent();
    });
  };
  element.renderContent();
  return element;
}

/** A table whose pages come from the server. */
export class RemoteTable {
  #offset = 0;
  #reload;

  /** @param {() => unknown} reload must lead to a call of `loadTable` */
  constructor(reload) {
    this.#reload = reload;
  }

  /** @param {number} offset */
  showPage(offset) {
    this.#offset = offset;
    this.#reload();
  }

  /**
   * Loads the selected page, or the last one if the list has shrunk.
   * @param {string[]} headers
   * @param {(range: Range) => Promise<Page>} loadPage
   * @returns {Promise<HTMLElement | undefined>} undefined if the list is empty
   */
  async loadTable(headers, loadPage) {
    const offset = this.#offset;
    const page = await loadPage({ offset, limit: PAGE_SIZE });
    if (offset > getLastOffset(page.total)) {
      this.#offset = getLastOffset(page.total);
      return this.loadTable(headers, loadPage);
    }
    return page.total === 0
      ? undefined
      : createBox("stack compact", ...createPage(headers, page, offset, this.showPage.bind(this)));
  }
}

/** @param {number} total */
function getLastOffset(total) {
  return Math.max(0, Math.ceil(total / PAGE_SIZE) - 1) * PAGE_SIZE;
}

/**
 * @param {string[]} headers
 * @param {Page} page
 * @param {number} offset
 * @param {(offset: number) => void} showPage
 */
function createPage(headers, { rows, total }, offset, showPage) {
  const lastOffset = getLastOffset(total);
  const targetOffsets = {
    First: 0,
    Previous: Math.max(0, offset - PAGE_SIZE),
    Next: Math.min(lastOffset, offset + PAGE_SIZE),
    Last: lastOffset,
  };
  return [
    // The key resets the scroll position when the page changes.
    createElement(
      "div",
      { class: "scroll", "data-key": String(offset) },
      createElement(
        "table",
        {},
        headers.length > 0 && createRow("th", headers),
        ...rows.map((cells) => createRow("td", cells)),
      ),
    ),
    total > PAGE_SIZE &&
      createBox(
        "row pager",
        createBox(
          "grow muted",
          `${formatCount(offset + 1)} to ${formatCount(offset + rows.length)} of ${formatCount(total)}`,
        ),
        ...Object.entries(targetOffsets).map(([label, target]) =>
          // A button with the attribute "disabled" would lose the focus.
          createButton(label, () => target !== offset && showPage(target), {
            "aria-disabled": String(target === offset),
          }),
        ),
      ),
  ];
}

/** @param {"td" | "th"} cellTag @param {Child[]} cells */
function createRow(cellTag, cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement(cellTag, {}, cell)));
}
