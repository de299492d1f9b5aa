// The cards for a run's freeze, step, breakpoint hits, failures and disturbed attempts.
/** @import { RunSession } from "./run-session.js" */
import { createBox, createElement, createNote, updateChildren } from "./dom.js";
import { describeEpoch, describePosition } from "./epoch-text.js";
import {
  escapeControls,
  formatCount,
  formatDuration,
  formatQuantity,
  formatTime,
  formatWords,
} from "./format.js";
import { createTaskLink } from "./route.js";
import { createTable } from "./table.js";
import { renderTerminalText } from "./terminal-text.js";

const LOG_TAIL_LINE_COUNT = 3;
const GDB_REASON = "released to gdb";

/** @param {RunSession} session */
export function createStatusCards(session) {
  const cards = createBox("stack");
  const stepPanel = session.createPanel((signal) => loadStepCard(session, signal));
  stepPanel.reloadNow();
  session.addListener(() => {
    const { status } = session;
    const lostNames = new Set(status.lost_tasks.map(({ task }) => task));
    const liveHits = status.breakpoint_hits.filter(({ task }) => !lostNames.has(task));
    const content = [
      status.state === "frozen" && createFrozenCard(status),
      status.state === "partially_frozen" && createPartialFreezeCard(status),
      status.unreachable_workers.length > 0 && createUnreachableCard(status),
      status.lost_tasks.length > 0 && createLostCard(status),
      status.blocked_calls.length > 0 && createBlockedCallCard(status),
      liveHits.length > 0 &&
        createCard(
          "at_breakpoint",
          "Held at a breakpoint",
          createOutcomeTable(status.run, liveHits),
        ),
      status.failures.length > 0 &&
        createCard("failed", "Failures", createOutcomeTable(status.run, status.failures)),
      status.extra_retries.length > 0 && createDisturbanceCard(status),
    ];
    // A container for each kind keeps a card's elements when another card appears.
    updateChildren(cards, ...content.map((card) => createBox("stack", card)));
  });
  return createBox("stack cards", stepPanel.element, cards);
}

/** @param {RunSession} session @param {AbortSignal} signal */
async function loadStepCard(session, signal) {
  const { command, task, user, reason } = session.status.last_event;
  if (task === null || !["step", "step_end"].includes(command)) {
    return [];
  }
  const position =
    command === "step"
      ? describeStep(await session.getResource("neighbors", { task, limit: 0 }, signal), reason)
      : describePosition(await session.getResource("inspect", { task }, signal));
  return [
    createCard(
      "stepping",
      `Step by ${user}`,
      createElement("p", {}, createTaskLink(session.run, task), escapeControls(` ${position}.`)),
    ),
  ];
}

/** @param {TaskNeighbors} neighbors @param {string} reason */
function describeStep({ task: { state, waiting_detail } }, reason) {
  if (reason === GDB_REASON) {
    return `is ${GDB_REASON}, and executes whenever gdb continues it`;
  }
  return state === "pending"
    ? `has not started${waiting_detail ? `: it is waiting on ${waiting_detail}` : ""}`
    : "is running until its next safepoint or its end";
}

/** @param {string} state @param {string} title @param {import("./dom.js").Child[]} children */
export function createCard(state, title, ...children) {
  return createElement(
    "section",
    { class: "card stack compact", "data-state": state, "aria-label": title },
    createElement("h2", {}, title),
    ...children,
  );
}

/** @param {RunStatus} status */
function describePause({ paused_by, pause_reason, pause_ttl_ms, resume_time, last_event }) {
  const limit =
    pause_ttl_ms === null || resume_time === null
      ? ""
      : ` for ${formatDuration(pause_ttl_ms)}, until ${formatTime(resume_time)}`;
  const pause = `Paused by ${paused_by}${limit}${pause_reason === null ? "" : `: ${pause_reason}`}.`;
  const beganPause =
    ["pause", "breakpoint"].includes(last_event.command) &&
    last_event.user === paused_by &&
    last_event.reason === (pause_reason ?? "");
  // A step has a card of its own.
  return escapeControls(
    beganPause || ["submit", "step_end"].includes(last_event.command)
      ? pause
      : `${pause} ${describeEpoch(last_event)}`,
  );
}

/** @param {RunStatus} status */
function createUnreachableCard({ unreachable_workers }) {
  return createCard(
    "missing",
    "Workers that do not answer",
    createNote("Their tasks may be dead, and can be neither stepped nor entered."),
    createTable(["Worker", "Tasks"], unreachable_workers, ({ worker, task_count }) => [
      escapeControls(worker),
      formatCount(task_count),
    ]),
  );
}

/** @param {RunStatus} status */
function createLostCard({ run, lost_tasks }) {
  return createCard(
    "lost",
    `${formatQuantity(lost_tasks.length, "task")} lost`,
    createNote("Their processes have ended. They run again after the resume."),
    createTable(["Task", "Worker"], lost_tasks, ({ task, worker }) => [
      createTaskLink(run, task),
      escapeControls(worker),
    ]),
  );
}

/** @param {RunStatus} status */
function createBlockedCallCard({ run, blocked_calls }) {
  return createCard(
    "missing",
    "Blocked calls",
    createNote("These calls of frozen tasks wait in the kernel, and can still change files."),
    createTable(["Task", "Call"], blocked_calls, ({ task, call }) => [
      createTaskLink(run, task),
      escapeControls(call),
    ]),
  );
}

/** @param {RunStatus} status */
function createDisturbanceCard({ run, extra_retries }) {
  return createCard(
    "missing",
    "Disturbed attempts",
    createNote("Their results may be wrong, so they were discarded and the tasks run again."),
    createTable(["Task", "Attempts", "Last reason"], extra_retries, ({ task, count, reason }) => [
      createTaskLink(run, task),
      formatCount(count),
      reason && createNote(escapeControls(reason)),
    ]),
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

/** @param {string} run @param {(Outcome & {at?: string, condition_error?: string | null, signal?: CaughtSignal})[]} outcomes */
function createOutcomeTable(run, outcomes) {
  return createTable(
    [],
    outcomes,
    ({ task, attempt, at, cause, exit_code, message, log_tail, condition_error, signal }) => {
      const ending =
        message || (exit_code === null ? cause && formatWords(cause) : `exit code ${exit_code}`);
      const summary = [
        `attempt ${attempt}`,
        at && `at ${at}`,
        signal && `${signal.name} in ${signal.program} (PID ${signal.pid})`,
        ending,
        condition_error,
      ]
        .filter(Boolean)
        .join(" · ");
      return [
        createBox(
          "stack compact",
          createBox("row", createTaskLink(run, task), createNote(escapeControls(summary))),
          log_tail &&
            createElement(
              "pre",
              {},
              ...renderTerminalText(
                log_tail.trimEnd().split("\n").slice(-LOG_TAIL_LINE_COUNT).join("\n"),
              ),
            ),
        ),
      ];
    },
  );
}
