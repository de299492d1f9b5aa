// Builds and updates elements. Strings become text nodes and are never parsed as markup.

/** @typedef {Node | string | false | null | undefined} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | boolean>} attributes
 * @param {Child[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false) {
      element.setAttribute(name, value === true ? "" : value);
    }
  }
  element.append(...children.flatMap((child) => child || []));
  return element;
}

/** @param {string} className @param {Child[]} children */
export function createBox(className, ...children) {
  return createElement("div", { class: className }, ...children);
}

/** @param {Child[]} children */
export function createNote(...children) {
  return createElement("p", { class: "muted" }, ...children);
}

/** @param {string} title @param {Child[]} children */
export function createSection(title, ...children) {
  return createElement(
    "section",
    { class: "stack compact", "aria-label": title },
    createElement("h3", {}, title),
    ...children,
  );
}

/**
 * @param {string} label
 * @param {() => unknown} onClick
 * @param {Record<string, string | boolean>} attributes
 */
export function createButton(label, onClick, attributes = {}) {
  const button = createElement("button", { type: "button", ...attributes }, label);
  button.onclick = onClick;
  return button;
}

/** @param {string} label @param {string[][]} options pairs of value and text */
export function createSelect(label, options) {
  return createElement(
    "select",
    { "aria-label": label },
    ...options.map(([value, text]) => createElement("option", { value }, text)),
  );
}

const MAX_TABLE_ROWS = 100;

/**
 * Returns a table of the first items, which says how many it omits.
 * @template Item
 * @param {string[]} headers
 * @param {Item[]} items
 * @param {(item: Item) => Child[]} createCells
 */
export function createTable(headers, items, createCells, totalCount = items.length) {
  const rows = items.slice(0, MAX_TABLE_ROWS).map((item) => createRow("td", createCells(item)));
  return createBox(
    "scroll",
    createElement("table", {}, headers.length > 0 && createRow("th", headers), ...rows),
    totalCount > rows.length &&
      createNote(`and ${(totalCount - rows.length).toLocaleString("en")} more`),
  );
}

/** @param {"td" | "th"} cellTag @param {Child[]} cells */
function createRow(cellTag, cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement(cellTag, {}, cell)));
}

/**
 * Gives `parent` these children, keeping the existing nodes where it can, so that a live update
 * loses no focus, selection, scroll position or click in progress.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function updateChildren(parent, ...children) {
  mergeChildren(parent, createElement("div", {}, ...children));
}

/** @param {Element} target @param {Element} source */
function mergeChildren(target, source) {
  const existing = [...target.childNodes];
  const replacements = [...source.childNodes];
  existing.slice(replacements.length).forEach((node) => node.remove());
  replacements.forEach((node, index) =>
    existing[index] ? mergeNode(existing[index], node) : target.append(node),
  );
}

/** @param {ChildNode} target @param {ChildNode} source */
function mergeNode(target, source) {
  if (
    target instanceof HTMLElement &&
    source instanceof HTMLElement &&
    target.tagName === source.tagName
  ) {
    target
      .getAttributeNames()
      .filter((name) => !source.hasAttribute(name))
      .forEach((name) => target.removeAttribute(name));
    for (const { name, value } of source.attributes) {
      target.setAttribute(name, value);
    }
    target.onclick = source.onclick;
    mergeChildren(target, source);
  } else if (!target.isEqualNode(source)) {
    target.replaceWith(source);
  }
}
