// Short messages in the corner of the page.
import { createButton, createElement } from "./dom.js";
import { escapeControls } from "./format.js";

const NOTICE_DURATION_MS = 12_000;
const MAX_NOTICES = 4;

/** @param {string} message @param {string} state selects the color */
export function showNotice(message, state = "frozen") {
  const container = /** @type {HTMLElement} */ (document.getElementById("notices"));
  const notice = createElement(
    "div",
    { class: "card row", "data-state": state },
    createElement("p", { class: "grow" }, escapeControls(message)),
  );
  notice.append(createButton("Dismiss", () => notice.remove()));
  container.append(notice);
  [...container.children].slice(0, -MAX_NOTICES).forEach((oldNotice) => oldNotice.remove());
  setTimeout(() => notice.remove(), NOTICE_DURATION_MS);
}
