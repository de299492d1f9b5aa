// Paints a timeline: the time axis, the critical path, and the attempts of each worker.
/** @import { TimelineLayout } from "./timeline-layout.js" */
import { escapeControls, formatOutcome, formatWords } from "./format.js";
import { AXIS_HEIGHT_PX, LABEL_WIDTH_PX, PATH_HEIGHT_PX, ROWS_TOP_PX } from "./timeline-layout.js";

const COLOR_NAMES =
  "text muted border frozen queue input execution critical save unfinished failed superseded".split(
    " ",
  );
const TICK_INTERVALS_MS = [
  ...[1, 2, 5, 10, 20, 50, 100, 200, 500],
  ...[1000, 60_000, 3_600_000].flatMap((unitMs) =>
    [1, 2, 5, 10, 30].map((count) => count * unitMs),
  ),
];
/** @type {TimeColumn[]} */
const PHASE_END_COLUMNS = [
  "start_ms",
  "input_end_ms",
  "execution_start_ms",
  "execution_end_ms",
  "end_ms",
];
const MIN_TICK_GAP_PX = 70;
const MIN_LABEL_LENGTH = 9;
const TEXT_HEIGHT_PX = 12;
const CHARACTER_WIDTH_PX = 6.7;

/** @param {HTMLCanvasElement} canvas @param {TimelineLayout} layout @param {string | null} selectedTask */
export function paintTimeline(canvas, layout, selectedTask) {
  canvas.width = layout.widthPx * devicePixelRatio;
  canvas.height = layout.heightPx * devicePixelRatio;
  const painter = new TimelinePainter(canvas, layout, selectedTask);
  painter.paintAxis();
  painter.paintWorkerLabels();
  painter.paintAttempts();
  painter.paintMarkers();
}

class TimelinePainter {
  /** @param {HTMLCanvasElement} canvas @param {TimelineLayout} layout @param {string | null} selectedTask */
  constructor(canvas, layout, selectedTask) {
    const style = getComputedStyle(canvas);
    this.layout = layout;
    this.attempts = layout.timeline.attempts;
    this.selectedTaskIndex =
      selectedTask === null ? -1 : layout.timeline.tasks.indexOf(selectedTask);
    this.colors = Object.fromEntries(
      COLOR_NAMES.map((name) => [name, style.getPropertyValue(`--${name}`)]),
    );
    this.context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    this.context.scale(devicePixelRatio, devicePixelRatio);
    this.context.font = `11px ${style.getPropertyValue("--monospace")}`;
    this.context.textBaseline = "middle";
    this.context.strokeStyle = this.colors.text;
  }

  paintAxis() {
    const { viewport, pixelsPerMs, rowsBottomPx, widthPx } = this.layout;
    const minIntervalMs = MIN_TICK_GAP_PX / pixelsPerMs;
    const intervalMs = TICK_INTERVALS_MS.find((value) => value >= minIntervalMs) ?? minIntervalMs;
    for (
      let timeMs = Math.ceil(viewport.startMs / intervalMs) * intervalMs;
      timeMs < viewport.endMs;
      timeMs += intervalMs
    ) {
      const x = Math.round(this.layout.getX(timeMs));
      const label = formatTick(timeMs, intervalMs);
      this.#fillRectangle("border", x, 2, 1, rowsBottomPx - 2);
      if (x + 4 + label.length * CHARACTER_WIDTH_PX < widthPx) {
        this.#fillText("muted", label, x + 4, 2, Infinity);
      }
    }
  }

  paintWorkerLabels() {
    const { timeline, firstRows, rowsBottomPx, widthPx } = this.layout;
    this.#fillText("text", "Critical path", 0, AXIS_HEIGHT_PX + 4, LABEL_WIDTH_PX);
    let minTopPx = ROWS_TOP_PX;
    timeline.workers.forEach((worker, index) => {
      const top = Math.max(ROWS_TOP_PX, this.layout.getY(firstRows[index]));
      if (top >= minTopPx && top < Math.min(rowsBottomPx, this.layout.getY(firstRows[index + 1]))) {
        this.#fillRectangle("border", 0, Math.round(top) - 1, widthPx, 1);
        this.#fillText("muted", worker, 0, top + 2, LABEL_WIDTH_PX - 4);
        minTopPx = top + TEXT_HEIGHT_PX + 4;
      }
    });
  }

  paintAttempts() {
    const { viewport, rowHeightPx } = this.layout;
    const { critical, ready_ms, start_ms, task } = this.attempts;
    const barHeightPx = rowHeightPx >= 4 ? rowHeightPx - 1 : Math.max(1, rowHeightPx);
    // Bars of less than a pixel overlap, so the highlighted ones are painted last.
    for (const highlighted of [false, true]) {
      critical.forEach((isCritical, index) => {
        const row = this.layout.getRow(index);
        if (
          (isCritical || task[index] === this.selectedTaskIndex) === highlighted &&
          row >= viewport.startRow &&
          row < viewport.endRow
        ) {
          this.#paintBar(index, start_ms[index], this.layout.getY(row), barHeightPx);
        }
      });
    }
    this.layout.isOnPath.forEach(
      (isOnPath, index) =>
        isOnPath && this.#paintBar(index, ready_ms[index], AXIS_HEIGHT_PX, PATH_HEIGHT_PX),
    );
  }

  /** Paused time is not on the axis, so a resume coincides with its pause. */
  paintMarkers() {
    const { timeline, viewport, rowsBottomPx, widthPx } = this.layout;
    let minLeftPx = 0;
    for (const { time_ms, kind } of timeline.markers) {
      if (kind !== "resume" && time_ms >= viewport.startMs && time_ms <= viewport.endMs) {
        const x = Math.min(widthPx - 1, Math.round(this.layout.getX(time_ms)));
        const labelWidthPx = kind.length * CHARACTER_WIDTH_PX;
        const left = Math.min(x - labelWidthPx / 2, widthPx - labelWidthPx);
        this.#fillRectangle("frozen", x, AXIS_HEIGHT_PX, 1, rowsBottomPx - AXIS_HEIGHT_PX + 4);
        if (left >= minLeftPx) {
          this.#fillText("frozen", formatWords(kind), left, rowsBottomPx + 5, Infinity);
          minLeftPx = left + labelWidthPx + 4;
        }
      }
    }
  }

  /** @param {number} index @param {number} startMs @param {number} top @param {number} heightPx */
  #paintBar(index, startMs, top, heightPx) {
    const { layout, attempts } = this;
    if (attempts.end_ms[index] < layout.viewport.startMs || startMs > layout.viewport.endMs) {
      return;
    }
    const left = layout.getX(startMs);
    const widthPx = layout.getX(attempts.end_ms[index]) - left;
    const outcome = formatOutcome(attempts.outcome[index]);
    const executionColor =
      outcome !== "succeeded" ? outcome : attempts.critical[index] ? "critical" : "execution";
    const colors = ["queue", "input", "queue", executionColor, "save"];
    const timesMs = [startMs, ...PHASE_END_COLUMNS.map((column) => attempts[column][index])];
    if (widthPx < 2) {
      // One color fits: that of a notable attempt, or else that of the longest phase.
      const durationsMs = colors.map((_, phase) => timesMs[phase + 1] - timesMs[phase]);
      const longestColor = colors[durationsMs.lastIndexOf(Math.max(...durationsMs))];
      const color = executionColor === "execution" ? longestColor : executionColor;
      this.#fillRectangle(color, left, top, Math.max(1, widthPx), heightPx);
    } else {
      const edges = timesMs.map((timeMs) => Math.min(layout.getX(timeMs), left + widthPx - 0.5));
      colors.forEach((color, phase) =>
        this.#fillRectangle(color, edges[phase], top, edges[phase + 1] - edges[phase], heightPx),
      );
    }
    if (heightPx >= TEXT_HEIGHT_PX) {
      const name = layout.timeline.tasks[attempts.task[index]];
      this.#fillText("text", name, left + 4, top + (heightPx - TEXT_HEIGHT_PX) / 2, widthPx - 8);
    }
    if (attempts.task[index] === this.selectedTaskIndex) {
      this.context.strokeRect(left, top, widthPx, heightPx);
    }
  }

  /** @param {string} color @param {number} left @param {number} top @param {number} width @param {number} height */
  #fillRectangle(color, left, top, width, height) {
    if (width > 0) {
      this.context.fillStyle = this.colors[color];
      this.context.fillRect(left, top, width, height);
    }
  }

  /**
   * Omits the beginning of a text that is too long, since IDs differ most at their end.
   * @param {string} color @param {string} text @param {number} left @param {number} top @param {number} maxWidthPx
   */
  #fillText(color, text, left, top, maxWidthPx) {
    const maxLength = Math.floor(maxWidthPx / CHARACTER_WIDTH_PX);
    if (maxLength >= Math.min(text.length, MIN_LABEL_LENGTH)) {
      const label = text.length > maxLength ? `…${text.slice(1 - maxLength)}` : text;
      this.context.fillStyle = this.colors[color];
      this.context.fillText(escapeControls(label), left, top + TEXT_HEIGHT_PX / 2);
    }
  }
}

/** Returns minutes and seconds, with as many decimals as `intervalMs` needs. @param {number} timeMs @param {number} intervalMs */
function formatTick(timeMs, intervalMs) {
  const decimalCount = Math.max(0, 3 - Math.floor(Math.log10(intervalMs)));
  const minutes = Math.floor(timeMs / 60_000);
  const seconds = ((timeMs % 60_000) / 1000).toFixed(decimalCount);
  if (minutes === 0) {
    return `${seconds} s`;
  }
  return intervalMs >= 60_000 ? `${minutes} min` : `${minutes}:${seconds.replace(/^\d\b/, "0$&")}`;
}
