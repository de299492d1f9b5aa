// The page polls and holds no stream open, because all windows share the browser's six connections.
import { ConnectionError, describeError } from "./api.js";

/** A reply that takes longer is reported as a connection error, but is still awaited. */
const REPLY_TIMEOUT_MS = 2000;

/**
 * Calls `poll` repeatedly, one call at a time, until `signal` is aborted.
 * @param {() => Promise<unknown>} poll
 * @param {(message: string, error: unknown) => void} onError
 * @param {number} intervalMs
 * @param {AbortSignal} signal
 */
export async function pollUntilAborted(poll, onError, intervalMs, signal) {
  /** @param {unknown} error */
  const reportError = (error) => signal.aborted || onError(describeError(error), error);
  while (!signal.aborted) {
    const timer = setTimeout(() => reportError(new ConnectionError()), REPLY_TIMEOUT_MS);
    await poll().catch(reportError);
    clearTimeout(timer);
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}
