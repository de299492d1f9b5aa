// Gives every command a pending state and a visible outcome.
/** @import { RunSession } from "./run-session.js" */
import { ApiError, ConnectionError, describeError } from "./api.js";
import { createButton } from "./dom.js";
import { showNotice } from "./notices.js";

/**
 * @typedef {object} Command
 * @property {() => Promise<{message: string, incomplete?: boolean} | void>} execute
 * @property {string} [subject] the task or breakpoint that it applies to
 * @property {boolean} [enabled] whether it applies in the current state; true by default
 * @property {boolean} [primary]
 */

/**
 * Returns a button that reflects the session's current state, so a listener must recreate it.
 * @param {RunSession} session
 * @param {string} label
 * @param {Command} command
 */
export function createCommandButton(
  session,
  label,
  { execute, subject, enabled = true, primary = false },
) {
  const name = subject === undefined ? label : `${label} ${subject}`;
  const pending = session.isPending(name);

  /** @param {MouseEvent} event */
  async function handleClick(event) {
    event.preventDefault();
    const { form } = /** @type {HTMLButtonElement} */ (event.currentTarget);
    // The second click of a double click can land on a button that the first has moved there.
    if (event.detail > 1 || session.isPending(name) || form?.reportValidity() === false) {
      return;
    }
    try {
      const outcome = await session.trackCommand(name, execute);
      if (outcome) {
        showNotice(session.run, outcome.message, outcome.incomplete ? "missing" : "succeeded");
      }
    } catch (error) {
      showNotice(session.run, describeFailure(name, error), "failed");
    }
  }

  return createButton(label, handleClick, {
    type: "submit",
    class: primary && "primary",
    disabled: !enabled || pending || !session.mayControl || session.connectionError !== "",
    "aria-busy": String(pending),
    "data-key": name,
  });
}

/** @param {string} commandName @param {unknown} error */
export function describeFailure(commandName, error) {
  const outcomeUnknown =
    error instanceof ConnectionError ||
    (error instanceof ApiError && ["leadership_lost", "outcome_unknown"].includes(error.code));
  return outcomeUnknown
    ? `${commandName} was not confirmed, and may still take effect. ${describeError(error)}`
    : `${commandName} was refused: ${describeError(error)}`;
}
