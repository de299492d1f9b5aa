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
    { class: "stack compact", "aria-label": title, "data-key": title },
    createElement("h3", {}, title),
    ...children,
  );
}

/**
 * @param {string} label
 * @param {(event: MouseEvent) => unknown} onClick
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

/** An element with state of its own, which a live update must preserve. */
export class StatefulElement extends HTMLElement {
  /** @type {(element: any) => Child[]} */
  createContent = () => [];

  renderContent() {
    updateChildren(this, ...this.createContent(this));
  }
}

/**
 * Gives `parent` these children, keeping the existing nodes where it can, so that a live update
 * loses no focus, selection, scroll position or click in progress. An element is never reused for
 * one with a different `data-key`.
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
    target.tagName === source.tagName &&
    target.dataset.key === source.dataset.key
  ) {
    target
      .getAttributeNames()
      .filter((name) => !source.hasAttribute(name))
      .forEach((name) => target.removeAttribute(name));
    for (const { name, value } of source.attributes) {
      if (name === "style") {
        // The content security policy forbids setting the attribute.
        target.style.cssText = value;
      } else if (target.getAttribute(name) !== value) {
        target.setAttribute(name, value);
      }
    }
    target.onclick = source.onclick;
    if (target instanceof StatefulElement && source instanceof StatefulElement) {
      target.createContent = source.createContent;
      target.renderContent();
    } else {
      mergeChildren(target, source);
    }
  } else if (
    target instanceof Text &&
    source instanceof Text &&
    source.data.startsWith(target.data)
  ) {
    target.appendData(source.data.slice(target.length));
  } else if (!target.isEqualNode(source)) {
    target.replaceWith(source);
  }
}
