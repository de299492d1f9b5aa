import { ApiError, describeError, formatUrl, requestJson } from "./api.js";
import { formatWords } from "./format.js";
import { LivePanel } from "./live-panel.js";
import { showNotice } from "./notices.js";

const RECONNECT_DELAY_MS = 250;

/** The page's connection to one run: its live status, queries and commands. */
export class RunSession {
  /** Why the status may be out of date, or the empty string. */
  connectionError = "";
  /** @type {((transition: boolean) => void)[]} */
  #listeners = [];
  /** @type {EventSource | undefined} */
  #events;
  /** @type {Set<number>} */
  #ownEpochs = new Set();
  /** @type {Promise<unknown>} */
  #lastCommand = Promise.resolve();
  #signal;

  /**
   * @param {RunStatus} status
   * @param {boolean} mayControl whether the user's role permits commands
   * @param {AbortSignal} signal ends the session
   */
  constructor(status, mayControl, signal) {
    this.run = status.run;
    this.status = status;
    this.mayControl = mayControl;
    this.#signal = signal;
    signal.addEventListener("abort", () => this.#events?.close());
    document.addEventListener("visibilitychange", () => this.#openEvents(), { signal });
    this.#openEvents();
  }

  /**
   * Calls `listener` now and after each change of status.
   * @param {(transition: boolean) => void} listener `transition` says that the epoch or state is new
   */
  addListener(listener) {
    this.#listeners.push(listener);
    listener(true);
  }

  /**
   * Creates a panel that follows the run while it is part of the page.
   * @param {() => Promise<import("./dom.js").Child[]>} loadContent
   * @param {number} [minIntervalMs]
   */
  createPanel(loadContent, minIntervalMs) {
    const panel = new LivePanel(loadContent, minIntervalMs);
    this.#listeners.push((transition) => {
      if (panel.element.isConnected) {
        return transition ? panel.reloadNow() : panel.scheduleReload();
      }
    });
    return panel;
  }

  /** @param {string} resource @param {import("./api.js").Query} [query] */
  getResource(resource, query) {
    return requestJson(this.#formatUrl(resource, query), { signal: this.#signal });
  }

  /** @param {string} resource @param {object} fields */
  postResource(resource, fields) {
    const body = JSON.stringify({ command_id: crypto.randomUUID(), ...fields });
    return requestJson(this.#formatUrl(resource), { method: "POST", body });
  }

  /** @param {string} resource */
  deleteResource(resource) {
    return requestJson(this.#formatUrl(resource, { command_id: crypto.randomUUID() }), {
      method: "DELETE",
    });
  }

  /**
   * Sends a command for the epoch that is on the screen, unless `fields` names another one.
   * @param {"pause" | "resume" | "restart" | "step"} command
   * @param {object} fields
   * @returns {Promise<CommandReply>}
   */
  sendCommand(command, fields = {}) {
    const reply = this.postResource(command, { expected_epoch: this.status.epoch, ...fields });
    this.#lastCommand = Promise.allSettled([
      reply.then(({ command_epoch }) => this.#ownEpochs.add(command_epoch)),
    ]);
    return reply;
  }

  /** @param {string} resource @param {import("./api.js").Query} [query] */
  #formatUrl(resource, query) {
    return formatUrl(`runs/${encodeURIComponent(this.run)}/${resource}`, query);
  }

  #openEvents() {
    this.#events?.close();
    // A browser allows six connections to a server, which hidden tabs must not use up.
    if (this.#signal.aborted || document.hidden) {
      return;
    }
    const events = new EventSource(this.#formatUrl("events", { after_epoch: this.status.epoch }));
    events.addEventListener("status", (event) => this.#setStatus(JSON.parse(event.data), ""));
    events.addEventListener("epoch", (event) => this.#announceEpoch(JSON.parse(event.data)));
    events.addEventListener("error", () => this.#reconnect());
    this.#events = events;
  }

  /** An EventSource does not say why it failed, so an ordinary request finds out. */
  async #reconnect() {
    this.#events?.close();
    this.#setStatus(this.status, this.connectionError || "Reconnecting to the cluster.");
    try {
      await this.getResource("breakpoints");
    } catch (error) {
      this.#setStatus(this.status, describeError(error));
      if (error instanceof ApiError && ["not_found", "unauthenticated"].includes(error.code)) {
        return;
      }
    }
    setTimeout(() => this.#openEvents(), RECONNECT_DELAY_MS);
  }

  /** @param {RunStatus} status @param {string} connectionError */
  #setStatus(status, connectionError) {
    const transition = status.epoch !== this.status.epoch || status.state !== this.status.state;
    this.status = status;
    this.connectionError = connectionError;
    if (!this.#signal.aborted) {
      this.#listeners.forEach((listener) => listener(transition));
    }
  }

  /** @param {HistoryEntry} entry */
  async #announceEpoch(entry) {
    // The event of this window's own command can arrive before the command's reply.
    await this.#lastCommand;
    if (!this.#ownEpochs.delete(entry.epoch) && entry.command !== "step_end") {
      const subject = entry.task === null ? "" : ` on ${entry.task}`;
      showNotice(
        `Epoch ${entry.epoch}: ${formatWords(entry.command)}${subject} by ${entry.user}${entry.reason && ` (${entry.reason})`}`,
      );
    }
  }
}
