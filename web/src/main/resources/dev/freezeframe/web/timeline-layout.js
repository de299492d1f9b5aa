/** @typedef {{startMs: number, endMs: number, startRow: number, endRow: number}} Viewport */

export const LABEL_WIDTH_PX = 92;
export const AXIS_HEIGHT_PX = 20;
export const PATH_HEIGHT_PX = 20;
export const ROWS_TOP_PX = AXIS_HEIGHT_PX + PATH_HEIGHT_PX + 10;
const MARKER_LABEL_HEIGHT_PX = 18;
const MAX_ROW_HEIGHT_PX = 20;
const MAX_ROWS_HEIGHT_PX = 320;

/** Maps between pixels and a timeline's times and rows. A row is one lane of one worker. */
export class TimelineLayout {
  /** @param {Profile} profile @param {number} widthPx @param {Viewport} [zoom] */
  constructor({ timeline, duration_ms, critical_path }, widthPx, zoom) {
    /** Whether each attempt is drawn in the row of the critical path. */
    this.isOnPath = findPathAttempts(timeline, critical_path);
    this.timeline = timeline;
    this.widthPx = widthPx;
    /** The first row of each worker, and then the number of rows. */
    this.firstRows = computeFirstRows(timeline);
    this.viewport = zoom ?? {
      startMs: 0,
      endMs: Math.max(1, duration_ms),
      startRow: 0,
      endRow: Math.max(1, this.firstRows[timeline.workers.length]),
    };
    const { startMs, endMs, startRow, endRow } = this.viewport;
    this.pixelsPerMs = (widthPx - LABEL_WIDTH_PX) / (endMs - startMs);
    this.rowHeightPx = Math.min(MAX_ROW_HEIGHT_PX, MAX_ROWS_HEIGHT_PX / (endRow - startRow));
    this.rowsBottomPx = ROWS_TOP_PX + (endRow - startRow) * this.rowHeightPx;
    this.heightPx = Math.ceil(this.rowsBottomPx) + MARKER_LABEL_HEIGHT_PX;
  }

  /** Clamps to the visible range. @param {number} timeMs */
  getX(timeMs) {
    const x = LABEL_WIDTH_PX + (timeMs - this.viewport.startMs) * this.pixelsPerMs;
    return clampValue(x, LABEL_WIDTH_PX, this.widthPx);
  }

  /** @param {number} row */
  getY(row) {
    return ROWS_TOP_PX + (row - this.viewport.startRow) * this.rowHeightPx;
  }

  /** @param {number} attemptIndex */
  getRow(attemptIndex) {
    const { worker, lane } = this.timeline.attempts;
    return this.firstRows[worker[attemptIndex]] + lane[attemptIndex];
  }

  /** Returns the attempt that is drawn at a point, or -1. @param {number} x @param {number} y */
  findAttemptIndex(x, y) {
    const { ready_ms, start_ms, end_ms } = this.timeline.attempts;
    const [minTimeMs, maxTimeMs] = [this.#getTimeMs(x - 1), this.#getTimeMs(x + 1)];
    if (x < LABEL_WIDTH_PX || y < AXIS_HEIGHT_PX || y > this.rowsBottomPx) {
      return -1;
    }
    return end_ms.findLastIndex((endMs, index) => {
      const top = this.getY(this.getRow(index));
      return (
        endMs >= minTimeMs &&
        (y < ROWS_TOP_PX
          ? this.isOnPath[index] && ready_ms[index] <= maxTimeMs
          : start_ms[index] <= maxTimeMs && y >= top && y < top + Math.max(1, this.rowHeightPx))
      );
    });
  }

  /** @param {DOMRect} bounds @returns {Viewport} */
  toViewport({ left, right, top, bottom }) {
    const { startRow, endRow } = this.viewport;
    /** @param {number} y */
    const getRowAt = (y) =>
      clampValue(startRow + Math.floor((y - ROWS_TOP_PX) / this.rowHeightPx), startRow, endRow - 1);
    const startMs = this.#getTimeMs(left);
    return {
      startMs,
      endMs: Math.max(startMs + 1, this.#getTimeMs(right)),
      startRow: getRowAt(top),
      endRow: getRowAt(bottom) + 1,
    };
  }

  /** @param {number} x */
  #getTimeMs(x) {
    const { startMs, endMs } = this.viewport;
    return clampValue(startMs + (x - LABEL_WIDTH_PX) / this.pixelsPerMs, startMs, endMs);
  }
}

/**
 * Adds to the critical attempts the earlier ones, such as a hung one, for which they have waited.
 * @param {Timeline} timeline
 * @param {Profile["critical_path"]} path
 */
function findPathAttempts({ tasks, attempts }, path) {
  const waitsByTask = new Map(
    path.map((step, index) => {
      const startMs = path[index - 1]?.end_ms ?? 0;
      return [step.task, { startMs, endMs: startMs + step.earlier_attempts_ms }];
    }),
  );
  return attempts.critical.map((isCritical, index) => {
    const wait = waitsByTask.get(tasks[attempts.task[index]]);
    return (
      isCritical ||
      (wait !== undefined &&
        attempts.start_ms[index] >= wait.startMs &&
        attempts.end_ms[index] <= wait.endMs)
    );
  });
}

/** @param {Timeline} timeline */
function computeFirstRows({ workers, attempts }) {
  const laneCounts = workers.map(() => 0);
  attempts.worker.forEach((worker, index) => {
    laneCounts[worker] = Math.max(laneCounts[worker], attempts.lane[index] + 1);
  });
  const firstRows = [0];
  laneCounts.forEach((laneCount, worker) => firstRows.push(firstRows[worker] + laneCount));
  return firstRows;
}

/** @param {number} value @param {number} min @param {number} max */
function clampValue(value, min, max) {
  return Math.max(min, Math.min(max, value));
}
