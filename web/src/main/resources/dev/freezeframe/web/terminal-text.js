// Renders a program's output with its colors and carriage returns. No sequence can change an
// earlier line, hide text or create a link; those that are not supported are shown escaped.
import { createElement } from "./dom.js";
import { escapeControls } from "./format.js";
import { applyGraphicRendition } from "./terminal-style.js";

/** @typedef {{text: string, style: import("./terminal-style.js").Style}} Span */

const TOKEN = new RegExp(
  [
    String.raw`\x1b\[(?<parameters>[\d;:]*)(?<command>[mKG])`,
    // Cursor visibility, the ASCII character set, window titles and the targets of hyperlinks.
    String.raw`(?<ignored>\x1b\[\?25[hl]|\x1b\(B|\x1b\][028];[^\x07\x1b\n]*(?:\x07|\x1b\\))`,
    String.raw`[\r\n\b\x1b]|[^\r\n\b\x1b]+`,
  ].join("|"),
  "g",
);

/** One line of a terminal, with its cursor. */
class Line {
  /** @type {Span[]} one character each */
  cells = [];
  column = 0;

  /** @param {string} text @param {Span["style"]} style */
  writeText(text, style) {
    for (const character of text) {
      this.cells[this.column++] = { text: character, style };
    }
  }

  /** @param {number} column */
  moveCursor(column) {
    this.column = Math.max(0, Math.min(column, this.cells.length));
  }

  /** @param {number} mode 0 erases after the cursor, 1 before it, and 2 both */
  eraseText(mode) {
    if (mode !== 1) {
      this.cells.length = this.column;
    }
    if (mode !== 0) {
      this.cells.fill({ text: " ", style: {} }, 0, this.column);
    }
  }
}

/** @param {string} output */
export function renderTerminalText(output) {
  return parseSpans(output).map(({ text, style }) => {
    const element = createElement("span", {}, escapeControls(text));
    Object.assign(element.style, style);
    return element;
  });
}

/** @param {string} output */
function parseSpans(output) {
  /** @type {Span[]} */
  const spans = [];
  let line = new Line();
  /** @type {Span["style"]} */
  let style = {};
  for (const { 0: token, groups = {} } of output.matchAll(TOKEN)) {
    if (groups.command === "m") {
      style = applyGraphicRendition(style, groups.parameters);
    } else if (groups.command === "K") {
      line.eraseText(Number(groups.parameters));
    } else if (groups.command === "G") {
      line.moveCursor(Number(groups.parameters) - 1);
    } else if (token === "\r" || token === "\b") {
      line.moveCursor(token === "\r" ? 0 : line.column - 1);
    } else if (token === "\n") {
      appendCells(spans, [...line.cells, { text: token, style }]);
      line = new Line();
    } else if (groups.ignored === undefined) {
      line.writeText(token, style);
    }
  }
  appendCells(spans, line.cells);
  return spans;
}

/** @param {Span[]} spans @param {Span[]} cells */
function appendCells(spans, cells) {
  for (const { text, style } of cells) {
    const lastSpan = spans.at(-1);
    if (lastSpan?.style === style) {
      lastSpan.text += text;
    } else {
      spans.push({ text, style });
    }
  }
}
