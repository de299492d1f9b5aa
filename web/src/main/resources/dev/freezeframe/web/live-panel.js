import { runAfterClick } from "./clicks.js";
import { createBox, updateChildren } from "./dom.js";
import { createErrorText } from "./format.js";

/** @typedef {(signal: AbortSignal) => Promise<import("./dom.js").Child[]>} ContentLoader */

/** A background reload waits this many times as long as the last load took, to spare the cluster. */
const IDLE_FACTOR = 4;

/** An element whose content is loaded from the API, by one request at a time. */
export class LivePanel {
  element = createBox("stack");
  /** Whether the last load failed. */
  failed = false;
  #loadContent;
  #minIntervalMs;
  #loading = false;
  #outdated = false;
  #nextLoadTimeMs = 0;
  #controller = new AbortController();
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /** @param {ContentLoader} loadContent */
  constructor(loadContent, minIntervalMs = 1000) {
    this.#loadContent = loadContent;
    this.#minIntervalMs = minIntervalMs;
  }

  /** Reloads at once, and aborts a load that is in progress. */
  async reloadNow() {
    clearTimeout(this.#timer);
    this.#controller.abort();
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    const startTimeMs = performance.now();
    this.#loading = true;
    this.#outdated = false;
    let failed = false;
    const content = await this.#loadContent(signal).catch((error) => {
      failed = true;
      return [createErrorText(error)];
    });
    const endTimeMs = performance.now();
    await new Promise((resolve) => runAfterClick(() => resolve(undefined)));
    if (!signal.aborted) {
      this.failed = failed;
      updateChildren(this.element, ...content);
      this.#nextLoadTimeMs =
        endTimeMs + Math.max(this.#minIntervalMs, IDLE_FACTOR * (endTimeMs - startTimeMs));
      this.#loading = false;
      if (this.#outdated) {
        this.scheduleReload();
      }
    }
  }

  /** Reloads once the interval since the last load has passed, if the panel is still shown. */
  scheduleReload() {
    this.#outdated = true;
    clearTimeout(this.#timer);
    if (!this.#loading) {
      this.#timer = setTimeout(
        () => this.element.isConnected && !document.hidden && this.reloadNow(),
        this.#nextLoadTimeMs - performance.now(),
      );
    }
  }
}
