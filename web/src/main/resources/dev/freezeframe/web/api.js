// Calls the HTTP API. URLs are relative, since the page's own path carries its credential.

/** @typedef {Record<string, string | number | boolean | undefined>} Query */

export class ApiError extends Error {
  /** @param {{error: string, message: string}} document */
  constructor(document) {
    super(document.message);
    this.code = document.error;
  }
}

/** A request got no reply. */
export class ConnectionError extends Error {
  constructor() {
    super("The cluster does not answer. Is `freezeframe ui` still running?");
  }
}

/** @param {string} path @param {Query} query parameters that are undefined or empty are omitted */
export function formatUrl(path, query = {}) {
  const entries = Object.entries(query).filter(([, value]) => value !== undefined && value !== "");
  return `../v1/${path}?${new URLSearchParams(entries.map(([name, value]) => [name, String(value)]))}`;
}

/**
 * @param {string} url
 * @param {RequestInit} options
 * @returns {Promise<any>}
 */
export async function requestJson(url, options = {}) {
  let response, text;
  try {
    response = await fetch(url, options);
    text = await response.text();
  } catch {
    options.signal?.throwIfAborted();
    throw new ConnectionError();
  }
  options.signal?.throwIfAborted();
  const document = parseJson(text);
  if (!response.ok) {
    throw new ApiError(document);
  }
  return document;
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * Keeps the text of a number that would be shown as another, such as a 64-bit checksum or `-0.0`.
 * @param {string} text
 */
function parseJson(text) {
  // TypeScript does not declare `rawJSON` or the reviver's context, and older browsers lack both.
  const json = /** @type {any} */ (JSON);
  /** @type {(key: string, value: unknown, context: {source: string}) => unknown} */
  const keepDigits = (_, value, context) =>
    typeof value === "number" &&
    (Math.abs(value) > Number.MAX_SAFE_INTEGER ||
      (value === 0 && /^-|^[0.]*[1-9]/.test(context.source)))
      ? json.rawJSON(context.source)
      : value;
  return json.rawJSON && /\d{16}|[:,[]\s*(-0|-?[\d.]+[eE])/.test(text)
    ? json.parse(text, keepDigits)
    : json.parse(text);
}
