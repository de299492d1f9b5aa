// Translates SGR (select graphic rendition) parameters into CSS properties.

/** @typedef {Record<string, string>} Style */

const BASIC_COLORS = [
  "#8d9cb1",
  "#ff6363",
  "#3fb68b",
  "#f0b849",
  "#6c9fff",
  "#f58bff",
  "#5fd7e0",
  "#dfe7f1",
];

/** @type {Record<number, Style | undefined>} */
const STYLES_BY_CODE = {
  1: { fontWeight: "bold" },
  2: { opacity: "0.75" },
  3: { fontStyle: "italic" },
  4: { textDecoration: "underline" },
  22: { fontWeight: "", opacity: "" },
  23: { fontStyle: "" },
  24: { textDecoration: "" },
  39: { color: "" },
  49: { backgroundColor: "" },
};

/** @param {Style} previous @param {string} parameters @returns {Style} */
export function applyGraphicRendition(previous, parameters) {
  let style = previous;
  // The form with colons may have an empty color space: 38:2::R:G:B.
  const codes = parameters.split(/;|:+/).map(Number).reverse();
  const takeCode = () => codes.pop() ?? 0;
  while (codes.length > 0) {
    const code = takeCode();
    style = code === 0 ? {} : { ...style, ...(STYLES_BY_CODE[code] ?? parseColor(code, takeCode)) };
  }
  return style;
}

/**
 * Keeps text light and backgrounds dark, so that every combination is legible.
 * @param {number} code
 * @param {() => number} takeCode
 * @returns {Style}
 */
function parseColor(code, takeCode) {
  const group = Math.floor(code / 10);
  const color = code === 38 || code === 48 ? parseExtendedColor(takeCode) : BASIC_COLORS[code % 10];
  if (color && (group === 3 || group === 9)) {
    return { color: `oklch(from ${color} max(l, 0.65) c h)` };
  }
  return color && (group === 4 || group === 10)
    ? { backgroundColor: `oklch(from ${color} min(l, 0.35) c h)` }
    : {};
}

/** Parses a 24-bit color or an index into xterm's 256 colors. @param {() => number} takeCode */
function parseExtendedColor(takeCode) {
  if (takeCode() === 2) {
    return `rgb(${takeCode()} ${takeCode()} ${takeCode()})`;
  }
  const index = takeCode();
  if (index < 16) {
    return BASIC_COLORS[index % 8];
  }
  const channels = [36, 6, 1].map((divisor) => {
    const level = Math.floor((index - 16) / divisor) % 6;
    return index >= 232 ? 8 + 10 * (index - 232) : level && 55 + 40 * level;
  });
  return `rgb(${channels.join(" ")})`;
}
