import { createBox, createButton, createElement } from "./dom.js";
import {
  createCode,
  createStateLabel,
  escapeControls,
  formatDuration,
  formatOutcome,
} from "./format.js";
import { formatRoute } from "./route.js";
import { TimelineLayout } from "./timeline-layout.js";
import { paintTimeline } from "./timeline-painter.js";
import { Tooltip } from "./tooltip.js";

const MIN_DRAG_PX = 6;

/** A canvas with one bar for each attempt. Dragging zooms, and a click selects a task. */
export class TimelineChart {
  zoomOutButton = createButton("Zoom out", () => this.#setZooms(this.#zooms.slice(0, -1)), {
    disabled: true,
  });
  #canvas = createElement("canvas", {
    role: "img",
    "aria-label": "Attempts by worker and time",
    height: "0",
  });
  #dragBox = createElement("div", { class: "drag-box", hidden: true });
  #tooltip = new Tooltip();
  element = createBox("map timeline", this.#canvas, this.#dragBox, this.#tooltip.element);
  /** @type {Profile | undefined} */
  #profile;
  /** @type {TimelineLayout | undefined} */
  #layout;
  /** @type {import("./timeline-layout.js").Viewport[]} */
  #zooms = [];
  /** @type {{x: number, y: number} | undefined} */
  #dragStart;
  /** @type {string | null} */
  #selectedTask = null;

  constructor() {
    this.#canvas.onpointerdown = (event) => {
      if (event.button === 0) {
        this.#dragStart = { x: event.offsetX, y: event.offsetY };
        this.#canvas.setPointerCapture(event.pointerId);
      }
    };
    this.#canvas.onpointermove = (event) => this.#handleMove(event);
    this.#canvas.onpointerup = (event) => this.#handleRelease(event);
    this.#canvas.onlostpointercapture = () => {
      this.#dragStart = undefined;
      this.#dragBox.hidden = true;
    };
    this.#canvas.onpointerleave = () => this.#tooltip.hide();
    new ResizeObserver(() => {
      if (this.element.clientWidth !== this.#layout?.widthPx) {
        requestAnimationFrame(() => this.#paintChart());
      }
    }).observe(this.element);
  }

  /** @param {Profile} profile */
  showProfile(profile) {
    this.#profile = profile;
    this.#paintChart();
  }

  /** @param {string | null} task */
  selectTask(task) {
    this.#selectedTask = task;
    this.#paintChart();
  }

  /** @param {import("./timeline-layout.js").Viewport[]} zooms */
  #setZooms(zooms) {
    this.#zooms = zooms;
    this.zoomOutButton.disabled = zooms.length === 0;
    this.#paintChart();
  }

  #paintChart() {
    if (this.#profile && this.element.isConnected) {
      this.#layout = new TimelineLayout(
        this.#profile,
        this.element.clientWidth,
        this.#zooms.at(-1),
      );
      paintTimeline(this.#canvas, this.#layout, this.#selectedTask);
    }
  }

  /** A horizontal drag covers all rows. @param {PointerEvent} event */
  #findDragBounds({ offsetX, offsetY }) {
    const start = this.#dragStart;
    if (!start || Math.abs(offsetX - start.x) < MIN_DRAG_PX) {
      return undefined;
    }
    return Math.abs(offsetY - start.y) < 3 * MIN_DRAG_PX
      ? new DOMRect(start.x, 0, offsetX - start.x, this.#canvas.clientHeight)
      : new DOMRect(start.x, start.y, offsetX - start.x, offsetY - start.y);
  }

  /** @param {PointerEvent} event */
  #handleMove(event) {
    const bounds = this.#findDragBounds(event);
    this.#dragBox.hidden = !bounds;
    this.#tooltip.hide();
    if (bounds) {
      Object.assign(this.#dragBox.style, {
        left: `${bounds.left}px`,
        top: `${bounds.top}px`,
        width: `${Math.abs(bounds.width)}px`,
        height: `${Math.abs(bounds.height)}px`,
      });
    } else if (this.#layout) {
      const index = this.#layout.findAttemptIndex(event.offsetX, event.offsetY);
      if (index >= 0) {
        this.#tooltip.showAtPointer(event, ...describeAttempt(this.#layout.timeline, index));
      }
    }
  }

  /** @param {PointerEvent} event */
  #handleRelease(event) {
    if (!this.#dragStart || !this.#layout || !this.#profile) {
      return;
    }
    const bounds = this.#findDragBounds(event);
    const index = this.#layout.findAttemptIndex(event.offsetX, event.offsetY);
    if (bounds) {
      this.#setZooms([...this.#zooms, this.#layout.toViewport(bounds)]);
    } else if (index >= 0) {
      const { run, timeline } = this.#profile;
      this.#tooltip.hide();
      location.hash = formatRoute(run, timeline.tasks[timeline.attempts.task[index]]);
    }
  }
}

/** @param {Timeline} timeline @param {number} index */
function describeAttempt({ tasks, workers, attempts }, index) {
  /** @param {TimeColumn} from @param {TimeColumn} to */
  const getDurationMs = (from, to) => attempts[to][index] - attempts[from][index];
  const durationsMs = {
    queue: attempts.queue_ms[index],
    input: getDurationMs("start_ms", "input_end_ms"),
    execution: getDurationMs("execution_start_ms", "execution_end_ms"),
    save: getDurationMs("execution_end_ms", "end_ms"),
  };
  return [
    createCode(tasks[attempts.task[index]]),
    createStateLabel(formatOutcome(attempts.outcome[index])),
    createBox(
      "muted",
      escapeControls(`attempt ${attempts.attempt[index]} on ${workers[attempts.worker[index]]}`),
    ),
    createBox(
      "muted",
      Object.entries(durationsMs)
        .map(([phase, durationMs]) => `${phase} ${formatDuration(durationMs)}`)
        .join(" · "),
    ),
  ];
}
