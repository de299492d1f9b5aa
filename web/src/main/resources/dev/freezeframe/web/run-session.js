import { ConnectionError, formatUrl, requestJson } from "./api.js";
import { runAfterClick } from "./clicks.js";
import { describeEpoch } from "./epoch-text.js";
import { LivePanel } from "./live-panel.js";
import { showNotice } from "./notices.js";

/**
 * A transition is a new epoch or state, or the end of a connection error.
 * @typedef {"transition" | "progress" | "none"} Change
 */

/** Longer than `freezeframe ui` searches for a leader. */
const COMMAND_TIMEOUT_MS = 25_000;

/**
 * Requests that wait for a worker can take seconds. Each holds a lock that all windows share, so
 * they occupy at most four of the browser's six connections and cannot delay a command.
 * @type {Record<string, string | undefined>}
 */
const LOCKS_BY_RESOURCE = {
  inspect: "inspect",
  logs: "logs",
  backtrace: "backtrace",
  "merged-backtrace": "backtrace",
  diff: "backtrace",
  channels: "channels",
  messages: "channels",
};

const ADVANCING_STATES = ["running", "stepping", "partially_frozen"];

/** The page's connection to one run: its latest status, queries and commands. */
export class RunSession {
  /** Why the status may be out of date, or the empty string. */
  connectionError = "";
  /** Whether the cause of `connectionError` is that the run no longer exists. */
  isDeleted = false;
  statusTimeMs = Date.now();
  /** @type {Set<(change: Change) => void>} */
  #listeners = new Set();
  /** @type {Set<string>} */
  #pendingCommands = new Set();
  /** @type {Set<number>} */
  #ownEpochs = new Set();
  /** @type {Promise<unknown>} */
  #lastCommand = Promise.resolve();
  #requestedStatusCount = 0;
  #appliedStatusNumber = 0;

  /**
   * @param {RunStatus} status
   * @param {boolean} mayControl whether the user's role permits commands
   * @param {AbortSignal} signal ends the session
   */
  constructor(status, mayControl, signal) {
    this.run = status.run;
    this.status = status;
    this.mayControl = mayControl;
    this.signal = signal;
  }

  /**
   * Calls `listener` now, after each poll of the status, and when a command begins or ends.
   * @param {(change: Change) => void} listener
   * @returns {() => void} removes the listener
   */
  addListener(listener) {
    this.#listeners.add(listener);
    listener("transition");
    return () => this.#listeners.delete(listener);
  }

  /**
   * Creates a panel that follows the run while it is part of the page.
   * @param {import("./live-panel.js").ContentLoader} loadContent
   * @param {{minIntervalMs?: number, pollsWhileFrozen?: boolean}} options `pollsWhileFrozen` is for
   *   content that changes without the status, such as whether a worker is reachable
   */
  createPanel(loadContent, { minIntervalMs, pollsWhileFrozen = false } = {}) {
    const panel = new LivePanel(loadContent, minIntervalMs);
    this.#listeners.add((change) => {
      if (!panel.element.isConnected || this.connectionError !== "") {
        return;
      }
      if (change === "transition") {
        panel.reloadNow();
      } else if (
        change === "progress" ||
        panel.failed ||
        (pollsWhileFrozen && this.status.state === "frozen")
      ) {
        panel.scheduleReload();
      }
    });
    return panel;
  }

  async refreshStatus() {
    const statusNumber = ++this.#requestedStatusCount;
    const status = await requestStatus(this.run, this.signal);
    // Replies can overtake each other.
    if (statusNumber > this.#appliedStatusNumber) {
      this.#appliedStatusNumber = statusNumber;
      runAfterClick(() => this.#setStatus(status));
    }
  }

  /** @param {string} message @param {boolean} isDeleted */
  setConnectionError(message, isDeleted) {
    runAfterClick(() => {
      this.isDeleted = isDeleted;
      this.connectionError = message;
      this.#notifyListeners("none");
    });
  }

  /** @param {string} resource @param {import("./api.js").Query} [query] */
  formatUrl(resource, query) {
    return formatUrl(`runs/${encodeURIComponent(this.run)}/${resource}`, query);
  }

  /** @param {string} resource @param {import("./api.js").Query} query @returns {Promise<any>} */
  getResource(resource, query, requestSignal = this.signal) {
    const signal = AbortSignal.any([this.signal, requestSignal]);
    const sendRequest = () => requestJson(this.formatUrl(resource, query), { signal });
    const lock = LOCKS_BY_RESOURCE[resource];
    // Locks exist only in a secure context, which a forwarded port need not be.
    return lock && isSecureContext
      ? navigator.locks.request(lock, { signal }, sendRequest)
      : sendRequest();
  }

  /** @param {string} resource @param {object} fields */
  postResource(resource, fields) {
    const body = JSON.stringify({ command_id: crypto.randomUUID(), ...fields });
    return requestChange(this.formatUrl(resource), { method: "POST", body });
  }

  /** @param {string} resource */
  deleteResource(resource) {
    return requestChange(this.formatUrl(resource, { command_id: crypto.randomUUID() }), {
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
    const { epoch, breakpoint_hits } = this.status;
    const reply = this.postResource(command, {
      expected_epoch: epoch,
      shown_hit_count: ["resume", "step"].includes(command) ? breakpoint_hits.length : undefined,
      ...fields,
    });
    this.#lastCommand = Promise.allSettled([
      reply.then(({ command_epoch }) => this.#ownEpochs.add(command_epoch)),
    ]);
    return reply;
  }

  /** @param {string} commandName */
  isPending(commandName) {
    return this.#pendingCommands.has(commandName);
  }

  /**
   * Marks a command as pending until `execute` has ended and the status shows its effect.
   * @template Result
   * @param {string} commandName
   * @param {() => Promise<Result>} execute
   */
  async trackCommand(commandName, execute) {
    this.#pendingCommands.add(commandName);
    this.#notifyListeners("none");
    try {
      return await execute();
    } finally {
      Promise.allSettled([this.refreshStatus()]).then(() => {
        this.#pendingCommands.delete(commandName);
        this.#notifyListeners("none");
      });
    }
  }

  /** @param {RunStatus} status */
  #setStatus(status) {
    const previous = this.status;
    const change = this.connectionError === "" ? classifyChange(previous, status) : "transition";
    this.status = status;
    this.statusTimeMs = Date.now();
    this.connectionError = "";
    this.#notifyListeners(change);
    if (status.epoch > previous.epoch) {
      this.#announceEpochs(previous.epoch, status);
    }
  }

  /** @param {Change} change */
  #notifyListeners(change) {
    if (!this.signal.aborted) {
      this.#listeners.forEach((listener) => listener(change));
    }
  }

  /** Announces the epochs that others began. @param {number} afterEpoch @param {RunStatus} status */
  async #announceEpochs(afterEpoch, { epoch, last_event }) {
    /** @type {{history: HistoryEntry[]}} */
    const { history } = await this.getResource("history", { after_epoch: afterEpoch }).catch(
      () => ({ history: [last_event] }),
    );
    // The epoch of this window's own command can arrive before the command's reply.
    await this.#lastCommand;
    for (const entry of history.filter((entry) => entry.epoch <= epoch)) {
      if (
        !this.#ownEpochs.delete(entry.epoch) &&
        entry.command !== "step_end" &&
        !this.signal.aborted
      ) {
        showNotice(this.run, describeEpoch(entry));
      }
    }
  }
}

/** @param {string} run @param {AbortSignal} signal @returns {Promise<RunStatus>} */
export function requestStatus(run, signal) {
  return requestJson(formatUrl(`runs/${encodeURIComponent(run)}`), { signal });
}

/** @param {string} url @param {RequestInit} options */
function requestChange(url, options) {
  const signal = AbortSignal.timeout(COMMAND_TIMEOUT_MS);
  return requestJson(url, { ...options, signal }).catch((error) => {
    throw signal.aborted ? new ConnectionError() : error;
  });
}

/** @param {RunStatus} previous @param {RunStatus} current @returns {Change} */
function classifyChange(previous, current) {
  if (current.epoch !== previous.epoch || current.state !== previous.state) {
    return "transition";
  }
  return ADVANCING_STATES.includes(current.state) ||
    JSON.stringify(current) !== JSON.stringify(previous)
    ? "progress"
    : "none";
}
