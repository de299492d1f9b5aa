// The run's header, and the cards for its freeze, breakpoint hits and failures.
/** @import { RunSession } from "./run-session.js" */
import {
  createBox,
  createButton,
  createElement,
  createNote,
  createTable,
  updateChildren,
} from "./dom.js";
import {
  createCodeBlock,
  createStateLabel,
  escapeControls,
  formatCount,
  formatDuration,
  formatQuantity,
  formatWords,
} from "./format.js";
import { createTaskLink } from "./route.js";

const LOG_TAIL_LINE_COUNT = 3;

/** @param {RunSession} session */
export function createRunHeader(session) {
  const title = createBox("row grow");
  const reason = createElement("input", {
    placeholder: "Reason for pausing",
    "aria-label": "Reason for pausing",
  });
  const pause = createButton(
    "Pause",
    async () => {
      await session.sendCommand("pause", { reason: reason.value });
      reason.value = "";
    },
    { class: "primary" },
  );
  const resume = createButton("Resume", () => session.sendCommand("resume"), { class: "primary" });
  session.addListener(() => {
    const { run, name, state, epoch, elapsed_ms, overrides } = session.status;
    const overrideNote =
      overrides.length > 0 ? ` · ${formatQuantity(overrides.length, "override")}` : "";
    document.title = `${run} ${formatWords(state)} · Freezeframe`;
    updateChildren(
      title,
      createElement("h1", {}, escapeControls(name || run)),
      createStateLabel(state),
      createNote(`${run} · epoch ${epoch} · ${formatDuration(elapsed_ms)}${overrideNote}`),
    );
    pause.disabled = !session.mayControl || !["running", "stepping"].includes(state);
    resume.disabled =
      !session.mayControl || !["frozen", "partially_frozen", "stepping"].includes(state);
    reason.hidden = pause.disabled;
  });
  return createElement(
    "header",
    { class: "row", "aria-label": "Run" },
    title,
    reason,
    pause,
    resume,
  );
}

/** @param {RunSession} session */
export function createStatusCards(session) {
  const cards = createBox("stack");
  session.addListener(() => {
    const { status, connectionError } = session;
    updateChildren(
      cards,
      connectionError &&
        createCard("failed", "This view may be out of date", createNote(connectionError)),
      status.state === "frozen" && createFrozenCard(status),
      status.state === "partially_frozen" && createPartialFreezeCard(status),
      status.stepping_task !== null &&
        createCard("stepping", "Stepping", createTaskLink(status.run, status.stepping_task)),
      status.breakpoint_hits.length > 0 &&
        createCard(
          "at_breakpoint",
          "Held at a breakpoint",
          createOutcomeTable(status.run, status.breakpoint_hits),
        ),
      status.failures.length > 0 &&
        createCard("failed", "Failures", createOutcomeTable(status.run, status.failures)),
    );
  });
  return cards;
}

/** @param {string} state @param {string} title @param {import("./dom.js").Child[]} children */
function createCard(state, title, ...children) {
  return createElement(
    "section",
    { class: "card stack compact", "data-state": state, "aria-label": title },
    createElement("h2", {}, title),
    ...children,
  );
}

/** @param {RunStatus} status */
function describePause({ paused_by, pause_reason }) {
  return escapeControls(
    `Paused by ${paused_by}${pause_reason === null ? "" : `: ${pause_reason}`}.`,
  );
}

/** @param {RunStatus} status */
function createFrozenCard(status) {
  const timing = status.freeze_timing;
  const slowest = timing?.slowest_tasks[0];
  return createCard(
    "frozen",
    `${formatQuantity(status.task_counts.frozen, "live task")} frozen${timing ? ` in ${formatDuration(timing.total_ms)}` : ""}`,
    createNote(
      describePause(status),
      timing &&
        ` Commits took ${formatDuration(timing.pause_commit_ms + timing.frozen_commit_ms)}, acknowledgements ${formatDuration(timing.acknowledgement_ms)}.`,
      slowest && " Slowest: ",
      slowest && createTaskLink(status.run, slowest.task),
    ),
  );
}

/** @param {RunStatus} status */
function createPartialFreezeCard(status) {
  const frozenCount = status.task_counts.frozen;
  const liveCount = frozenCount + status.missing_tasks.length;
  return createCard(
    "missing",
    "Partially frozen",
    createNote(
      `${describePause(status)} ${formatCount(frozenCount)} of ${formatQuantity(liveCount, "live task")} acknowledged epoch ${status.epoch}.`,
    ),
    createElement("progress", { value: String(frozenCount), max: String(liveCount) }),
    createTable(
      ["Missing task", "Worker", "Reason"],
      status.missing_tasks,
      ({ task, worker, reason }) => [createTaskLink(status.run, task), worker, formatWords(reason)],
    ),
  );
}

/** @param {string} run @param {(Outcome & {at?: string})[]} outcomes */
function createOutcomeTable(run, outcomes) {
  return createTable([], outcomes, ({ task, attempt, at, cause, exit_code, message, log_tail }) => {
    const ending =
      message || (exit_code === null ? cause && formatWords(cause) : `exit code ${exit_code}`);
    const summary = [`attempt ${attempt}`, at && `at ${at}`, ending].filter(Boolean).join(" · ");
    return [
      createBox(
        "stack compact",
        createBox("row", createTaskLink(run, task), createNote(escapeControls(summary))),
        log_tail &&
          createCodeBlock(log_tail.trimEnd().split("\n").slice(-LOG_TAIL_LINE_COUNT).join("\n")),
      ),
    ];
  });
}
