// The run's title, its pause and resume commands, and the warning about a lost connection.
/** @import { RunSession } from "./run-session.js" */
import { createCommandButton } from "./commands.js";
import { createBox, createElement, createNote, updateChildren } from "./dom.js";
import {
  createStateLabel,
  escapeControls,
  formatDuration,
  formatQuantity,
  formatTime,
  formatWords,
} from "./format.js";
import { createCard } from "./status-cards.js";

/** @param {RunSession} session */
export function createRunHeader(session) {
  const title = createBox("row grow");
  const buttons = createBox("row");
  const warning = createBox("stack");
  const reason = createElement("input", {
    placeholder: "Reason for pausing",
    "aria-label": "Reason for pausing",
  });

  async function pauseRun() {
    const { epoch, state, missing_tasks } = await session.sendCommand("pause", {
      reason: reason.value,
    });
    reason.value = "";
    return state === "frozen"
      ? { message: `Frozen in epoch ${epoch}.` }
      : {
          message: `Paused in epoch ${epoch}, with ${formatQuantity(missing_tasks.length, "task")} missing.`,
          incomplete: true,
        };
  }

  async function resumeRun() {
    const { command_epoch } = await session.sendCommand("resume");
    return { message: `Resumed in epoch ${command_epoch}.` };
  }

  session.addListener(() => {
    const { status, connectionError, isDeleted, statusTimeMs } = session;
    const state = connectionError === "" ? status.state : isDeleted ? "deleted" : "unknown";
    const mayPause = ["running", "stepping"].includes(status.state);
    const mayResume = ["frozen", "partially_frozen", "stepping"].includes(status.state);
    document.title = `${status.run} ${formatWords(state)} · Freezeframe`;
    reason.hidden = !mayPause || !session.mayControl;
    updateChildren(
      title,
      createElement(
        "h1",
        { title: escapeControls(status.name) },
        escapeControls(status.name || status.run),
      ),
      createStateLabel(state),
      createNote(summarizeRun(status)),
    );
    updateChildren(
      buttons,
      createCommandButton(session, "Pause", {
        execute: pauseRun,
        enabled: mayPause,
        primary: true,
      }),
      createCommandButton(session, "Resume", {
        execute: resumeRun,
        enabled: mayResume,
        primary: true,
      }),
    );
    updateChildren(
      warning,
      connectionError &&
        createCard(
          "failed",
          isDeleted ? "This run has been deleted" : "This view is out of date",
          createNote(`The run was ${formatWords(status.state)} on ${formatTime(statusTimeMs)}.`),
          createNote(escapeControls(connectionError)),
        ),
    );
  });
  return createElement(
    "header",
    { class: "stack", "aria-label": "Run" },
    createElement("form", { class: "row" }, title, reason, buttons),
    warning,
  );
}

/** @param {RunStatus} status */
function summarizeRun({ run, epoch, elapsed_ms, overrides }) {
  const summary = `${run} · epoch ${epoch} · ${formatDuration(elapsed_ms)}`;
  return overrides.length > 0
    ? `${summary} · ${formatQuantity(overrides.length, "override")}`
    : summary;
}
