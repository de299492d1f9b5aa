/** @import { RunSession } from "./run-session.js" */
import {
  createBox,
  createButton,
  createElement,
  createNote,
  createSection,
  updateChildren,
} from "./dom.js";
import { decodeBase64, formatCount } from "./format.js";
import { renderTerminalText } from "./terminal-text.js";

const TAIL_BYTES = 64 * 1024;

/**
 * One task's log, for its current attempt or an earlier one. It follows the end until the user
 * scrolls up or selects text; then the attempt and the first byte stay fixed.
 */
export class TaskLog {
  #task = "";
  /** @type {number | undefined} undefined follows the current attempt */
  #attempt;
  #currentAttempt = 1;
  /** @type {LogPage | undefined} */
  #shownPage;
  #block = createElement("pre", { hidden: true, tabindex: "0" });
  #session;
  #panel;

  /** @param {RunSession} session */
  constructor(session) {
    this.#session = session;
    this.#panel = session.createPanel((signal) => this.#loadLog(signal));
    this.element = createSection("Log", this.#block, this.#panel.element);
  }

  /** @param {string} task @param {number} [attempt] */
  showLog(task, attempt) {
    if (task !== this.#task) {
      this.#panel.element.replaceChildren();
      this.#block.hidden = true;
    }
    this.#task = task;
    this.#attempt = attempt === this.#currentAttempt ? undefined : attempt;
    this.#shownPage = undefined;
    this.#panel.reloadNow();
  }

  /** Returns the shown page if the user is reading it. */
  #findPinnedPage() {
    const { scrollTop, clientHeight, scrollHeight } = this.#block;
    const selection = getSelection();
    const hasSelection = selection?.type === "Range" && this.#block.contains(selection.anchorNode);
    return hasSelection || scrollTop + clientHeight < scrollHeight - 2
      ? this.#shownPage
      : undefined;
  }

  /** @param {AbortSignal} signal */
  async #loadLog(signal) {
    /** @type {(query: import("./api.js").Query) => Promise<LogPage>} */
    const requestPage = (query) =>
      this.#session.getResource("logs", { task: this.#task, ...query }, signal);
    const tail = await requestPage({ attempt: this.#attempt, offset: -TAIL_BYTES });
    if (this.#attempt === undefined) {
      this.#currentAttempt = tail.attempt;
    }
    const pinned = this.#findPinnedPage();
    const page = pinned
      ? await requestPage({ attempt: pinned.attempt, offset: pinned.offset })
      : tail;
    if (page.data_base64 !== this.#shownPage?.data_base64) {
      const text = new TextDecoder().decode(decodeBase64(page.data_base64), {
        stream: !page.complete,
      });
      updateChildren(this.#block, ...renderTerminalText(text));
      this.#block.hidden = text === "";
    }
    this.#shownPage = page;
    if (!pinned) {
      this.#block.scrollTop = this.#block.scrollHeight;
    }
    return this.#createFooter(page, pinned !== undefined);
  }

  /** @param {LogPage} page @param {boolean} pinned */
  #createFooter({ attempt, offset, complete, data_base64 }, pinned) {
    return [
      data_base64 === "" && createNote("No output."),
      this.#currentAttempt > 1 &&
        createBox(
          "row",
          createBox("grow muted", `Attempt ${attempt}`),
          createButton("Earlier attempt", () => this.showLog(this.#task, attempt - 1), {
            disabled: attempt === 1,
          }),
          createButton("Later attempt", () => this.showLog(this.#task, attempt + 1), {
            disabled: attempt >= this.#currentAttempt,
          }),
        ),
      offset > 0 &&
        createNote(
          `The first ${formatCount(offset)} bytes are omitted. \`freezeframe logs\` prints them.`,
        ),
      pinned &&
        !complete &&
        createBox(
          "row",
          createButton("Follow the end", () => this.showLog(this.#task, attempt)),
        ),
    ];
  }
}
