import { describeError } from "./api.js";
import { createBox, createElement, updateChildren } from "./dom.js";
import { escapeControls } from "./format.js";

/** A background reload waits this many times as long as the last load took, to spare the cluster. */
const IDLE_FACTOR = 4;

/** An element whose content is loaded from the API, by one request at a time. */
export class LivePanel {
  element = createBox("stack");
  #loadContent;
  #minIntervalMs;
  #loading = false;
  #outdated = false;
  #nextLoadTimeMs = 0;
  #generation = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /** @param {() => Promise<import("./dom.js").Child[]>} loadContent */
  constructor(loadContent, minIntervalMs = 1000) {
    this.#loadContent = loadContent;
    this.#minIntervalMs = minIntervalMs;
  }

  /** Reloads at once, and discards the result of a load that is in progress. */
  async reloadNow() {
    clearTimeout(this.#timer);
    const generation = ++this.#generation;
    const startTimeMs = performance.now();
    this.#loading = true;
    this.#outdated = false;
    const content = await this.#loadContent().catch((error) => [
      createElement("p", { class: "error" }, escapeControls(describeError(error))),
    ]);
    if (generation === this.#generation) {
      updateChildren(this.element, ...content);
      const endTimeMs = performance.now();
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
        () => this.element.isConnected && this.reloadNow(),
        this.#nextLoadTimeMs - performance.now(),
      );
    }
  }
}
