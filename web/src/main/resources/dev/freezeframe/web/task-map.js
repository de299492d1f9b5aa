/** @import { RunSession } from "./run-session.js" */
import { createBox, createElement } from "./dom.js";
import { createCode, createStateLabel, formatCount, formatWords } from "./format.js";
import { formatRoute } from "./route.js";
import { Tooltip } from "./tooltip.js";

/**
 * The states by their character in a task map, each with the CSS variable of its color.
 * @type {Record<string, {name: string, color: string}>}
 */
const STATES = {
  s: { name: "succeeded", color: "--succeeded" },
  r: { name: "running", color: "--running" },
  z: { name: "frozen", color: "--frozen" },
  m: { name: "missing", color: "--missing" },
  l: { name: "lost", color: "--lost" },
  b: { name: "at_breakpoint", color: "--held" },
  f: { name: "failed", color: "--failed" },
  p: { name: "pending", color: "--pending" },
};

const TARGET_HEIGHT_PX = 180;
const MIN_CELL_PX = 2;
const MAX_CELL_PX = 16;
const RELOAD_INTERVAL_MS = 200;

/** Draws one cell for each task on a canvas, and repaints only the cells that change. */
export class TaskMap {
  #canvas = createElement("canvas", {
    role: "img",
    "aria-label": "All tasks by state",
    height: "0",
  });
  #marker = createElement("div", { class: "map-selection", hidden: true });
  #tooltip = new Tooltip();
  #frame = createBox("map", this.#canvas, this.#marker, this.#tooltip.element);
  /** @type {string[]} */
  #names = [];
  #states = "";
  /** @type {string | null} */
  #selectedTask = null;
  #cellPx = MIN_CELL_PX;
  #columnCount = 1;
  #widthPx = 0;
  #session;
  #legend;

  /** @param {RunSession} session */
  constructor(session) {
    this.#session = session;
    this.#legend = session.createPanel((signal) => this.#loadStates(signal), {
      minIntervalMs: RELOAD_INTERVAL_MS,
    });
    this.element = createElement(
      "section",
      { class: "card stack", "aria-label": "Task map" },
      this.#legend.element,
      this.#frame,
    );
    this.#canvas.onmousemove = (event) => this.#showTooltip(event);
    this.#canvas.onmouseleave = () => this.#tooltip.hide();
    this.#canvas.onclick = (event) => {
      const task = this.#names[this.#getTaskIndex(event)];
      if (task !== undefined) {
        location.hash = formatRoute(session.run, task);
      }
    };
  }

  startDrawing() {
    new ResizeObserver(() => {
      if (this.#frame.clientWidth !== this.#widthPx) {
        requestAnimationFrame(() => this.#frame.isConnected && this.#layOutCells());
      }
    }).observe(this.#frame);
    this.#legend.reloadNow();
  }

  /** @param {string | null} task */
  selectTask(task) {
    this.#selectedTask = task;
    const index = task === null ? -1 : this.#names.indexOf(task);
    const [left, top, size] = this.#getCellBounds(index).map((length) => `${length}px`);
    Object.assign(this.#marker.style, { left, top, width: size, height: size });
    this.#marker.hidden = index < 0;
  }

  /** @param {AbortSignal} signal @returns {Promise<HTMLElement[]>} */
  async #loadStates(signal) {
    /** @type {{states: string, names?: string[]}} */
    const { states, names } = await this.#session.getResource(
      "task-map",
      { names: this.#names.length === 0 },
      signal,
    );
    if (names === undefined && states.length !== this.#names.length) {
      // The graph has grown.
      this.#names = [];
      return this.#loadStates(signal);
    }
    const paintedStates = this.#states;
    this.#names = names ?? this.#names;
    this.#states = states;
    if (paintedStates.length !== states.length) {
      this.#layOutCells();
    } else {
      this.#paintCells(paintedStates);
    }
    return [createLegend(states)];
  }

  #layOutCells() {
    const taskCount = this.#states.length;
    const widthPx = this.#frame.clientWidth;
    this.#widthPx = widthPx;
    this.#cellPx = Math.max(
      MIN_CELL_PX,
      Math.min(MAX_CELL_PX, Math.round(Math.sqrt((widthPx * TARGET_HEIGHT_PX) / taskCount))),
    );
    this.#columnCount = Math.max(1, Math.floor(widthPx / this.#cellPx));
    this.#canvas.width = this.#columnCount * this.#cellPx * devicePixelRatio;
    this.#canvas.height =
      Math.ceil(taskCount / this.#columnCount) * this.#cellPx * devicePixelRatio;
    this.#canvas.style.width = `${this.#columnCount * this.#cellPx}px`;
    this.#paintCells("");
    this.selectTask(this.#selectedTask);
  }

  /** @param {string} paintedStates what the canvas shows now */
  #paintCells(paintedStates) {
    const context = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d"));
    const style = getComputedStyle(document.documentElement);
    context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    for (const [code, { color }] of Object.entries(STATES)) {
      context.fillStyle = style.getPropertyValue(color);
      for (
        let index = this.#states.indexOf(code);
        index >= 0;
        index = this.#states.indexOf(code, index + 1)
      ) {
        if (paintedStates[index] !== code) {
          const [left, top, size] = this.#getCellBounds(index);
          context.fillRect(left, top, size, size);
        }
      }
    }
  }

  /** @param {number} index @returns {number[]} left, top and size in CSS pixels */
  #getCellBounds(index) {
    const gapPx = this.#cellPx === MIN_CELL_PX ? 0 : Math.ceil(this.#cellPx / 8);
    return [
      (index % this.#columnCount) * this.#cellPx,
      Math.floor(index / this.#columnCount) * this.#cellPx,
      this.#cellPx - gapPx,
    ];
  }

  /** @param {MouseEvent} event */
  #getTaskIndex(event) {
    return (
      Math.floor(event.offsetY / this.#cellPx) * this.#columnCount +
      Math.floor(event.offsetX / this.#cellPx)
    );
  }

  /** @param {MouseEvent} event */
  #showTooltip(event) {
    const index = this.#getTaskIndex(event);
    const state = STATES[this.#states[index]];
    if (state === undefined) {
      this.#tooltip.hide();
    } else {
      this.#tooltip.showAtPointer(
        event,
        createCode(this.#names[index]),
        createStateLabel(state.name),
      );
    }
  }
}

/** @param {string} states */
function createLegend(states) {
  const labels = Object.entries(STATES).map(([code, { name }]) => {
    const count = states.length - states.replaceAll(code, "").length;
    return count > 0 && createStateLabel(name, `${formatCount(count)} ${formatWords(name)}`);
  });
  return createBox("row legend", ...labels);
}
