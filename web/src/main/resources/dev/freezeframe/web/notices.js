// Short messages in the corner of the page.
import { createButton, createElement } from "./dom.js";
import { escapeControls } from "./format.js";

const NOTICE_DURATION_MS = 8000;
const MAX_NOTICES = 3;

/**
 * @param {string} run is named, because a notice can outlast the view of its run
 * @param {string} message
 * @param {string} state selects the color; a "failed" notice stays until it is dismissed
 */
export function showNotice(run, message, state = "frozen") {
  const container = /** @type {HTMLElement} */ (document.getElementById("notices"));
  const notice = createElement(
    "div",
    { class: "card row", "data-state": state },
    createElement("p", { class: "grow" }, escapeControls(`${run}: ${message}`)),
  );
  notice.append(createButton("Dismiss", () => notice.remove()));
  container.append(notice);
  [...container.querySelectorAll(':scope > :not([data-state="failed"])')]
    .slice(0, -MAX_NOTICES)
    .forEach((oldNotice) => oldNotice.remove());
  if (state !== "failed") {
    setTimeout(() => notice.remove(), NOTICE_DURATION_MS);
  }
}
