/** @import { RunSession } from "./run-session.js" */
import { createBox, createButton, createNote, createSection } from "./dom.js";
import { createCodeBlock, decodeBase64, formatCount } from "./format.js";

const TAIL_BYTES = 64 * 1024;

/** The end of one task's log, for its current attempt or an earlier one. */
export class TaskLog {
  #task = "";
  /** @type {number | undefined} undefined follows the current attempt */
  #attempt;
  #currentAttempt = 1;
  #followsEnd = true;
  #session;
  #panel;

  /** @param {RunSession} session */
  constructor(session) {
    this.#session = session;
    this.#panel = session.createPanel(() => this.#loadLog());
    this.element = createSection("Log", this.#panel.element);
    this.element.addEventListener(
      "scroll",
      ({ target }) => {
        const { scrollTop, clientHeight, scrollHeight } = /** @type {Element} */ (target);
        this.#followsEnd = scrollTop + clientHeight >= scrollHeight - 1;
      },
      { capture: true },
    );
    new MutationObserver(() => {
      const block = this.element.querySelector("pre");
      if (block && this.#followsEnd) {
        block.scrollTop = block.scrollHeight;
      }
    }).observe(this.element, { childList: true, subtree: true });
  }

  /** @param {string} task @param {number} [attempt] */
  showLog(task, attempt) {
    if (task !== this.#task) {
      this.#panel.element.replaceChildren();
    }
    this.#task = task;
    this.#attempt = attempt === this.#currentAttempt ? undefined : attempt;
    this.#followsEnd = true;
    this.#panel.reloadNow();
  }

  async #loadLog() {
    const requestedAttempt = this.#attempt;
    /** @type {LogPage} */
    const { attempt, offset, data_base64 } = await this.#session.getResource("logs", {
      task: this.#task,
      attempt: requestedAttempt,
      offset: -TAIL_BYTES,
    });
    if (requestedAttempt === undefined) {
      this.#currentAttempt = attempt;
    }
    return [
      this.#currentAttempt > 1 &&
        createBox(
          "row",
          createBox("grow muted", `Attempt ${attempt}`),
          createButton("Earlier attempt", () => this.showLog(this.#task, attempt - 1), {
            disabled: attempt === 1,
          }),
          createButton("Later attempt", () => this.showLog(this.#task, attempt + 1), {
            disabled: requestedAttempt === undefined,
          }),
        ),
      offset > 0 &&
        createNote(
          `The first ${formatCount(offset)} bytes are omitted. \`freezeframe logs\` prints them.`,
        ),
      data_base64
        ? createCodeBlock(new TextDecoder().decode(decodeBase64(data_base64)))
        : createNote("No output."),
    ];
  }
}
