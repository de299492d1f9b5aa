// Formats values for display.
import { describeError } from "./api.js";
import { createElement } from "./dom.js";

/** Control characters other than tab and newline, and those that reorder the text around them. */
const INVISIBLE_CHARACTERS = /(?![\t\n])[\p{Cc}\p{Bidi_Control}]/gu;

/** @param {string} text */
export function escapeControls(text) {
  return text.replace(
    INVISIBLE_CHARACTERS,
    (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`,
  );
}

/** @param {number | null} count null if it is unavailable */
export function formatCount(count) {
  return count === null ? "unknown" : count.toLocaleString("en");
}

/** @param {number} count @param {string} noun */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const seconds = Math.floor(durationMs / 1000);
  const minutes = Math.floor(seconds / 60);
  if (seconds === 0) {
    return `${Math.round(durationMs)} ms`;
  }
  if (minutes === 0) {
    return `${(durationMs / 1000).toFixed(1)} s`;
  }
  return minutes < 60
    ? `${minutes} min ${seconds % 60} s`
    : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

const TIME_FORMAT = new Intl.DateTimeFormat(undefined, {
  month: "short",
  day: "numeric",
  hour: "2-digit",
  minute: "2-digit",
  second: "2-digit",
  hourCycle: "h23",
});

/** @param {string | number} time in ISO 8601, or in milliseconds since 1970 */
export function formatTime(time) {
  return TIME_FORMAT.format(new Date(time));
}

/** @param {string} name a name in snake case */
export function formatWords(name) {
  return name.replaceAll("_", " ");
}

/** A profile calls an attempt running even while it is frozen. @param {string} outcome */
export function formatOutcome(outcome) {
  return outcome === "running" ? "unfinished" : outcome;
}

/** @param {string} base64 */
export function decodeBase64(base64) {
  return Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
}

/** @param {string} state */
export function createStateLabel(state, text = formatWords(state)) {
  return createElement("span", { class: "state", "data-state": state }, text);
}

/** @param {TaskInfo} task */
export function createTaskStateLabel({ state, stopped_attempt }) {
  return createStateLabel(state, stopped_attempt === undefined ? state : "stopped");
}

/** @param {unknown} error */
export function createErrorText(error) {
  return createElement("p", { class: "error" }, escapeControls(describeError(error)));
}

/** @param {string} text */
export function createCode(text) {
  return createElement("code", {}, escapeControls(text));
}

/** @param {string} text */
export function createCodeBlock(text) {
  return createElement("pre", {}, escapeControls(text.replaceAll("\r\n", "\n")));
}
