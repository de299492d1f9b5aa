// Says in words what began an epoch, and where a step stopped.
import { formatWords } from "./format.js";

/** @param {HistoryEntry} entry */
export function describeEpoch({ epoch, command, task, further_task_count, user, reason }) {
  const event =
    command === "breakpoint"
      ? `${task} stopped at a breakpoint of ${user}`
      : `${formatWords(command)}${task === null ? "" : ` of ${task}${formatFurtherTasks(further_task_count)}`} by ${user}`;
  return `Epoch ${epoch}: ${event}${reason && ` (${reason})`}.`;
}

/** @param {number | undefined} count */
export function formatFurtherTasks(count) {
  return count === undefined ? "" : ` and ${count} more`;
}

/** Returns a predicate whose subject is the task. @param {TaskInspection} inspection */
export function describePosition({ state, stage, waiting_calls }) {
  const safepoint = waiting_calls.find((call) => call.startsWith("safepoint:"));
  if (state === "succeeded" || state === "failed") {
    return `has ${state}`;
  }
  if (state === "lost" || stage === null) {
    return "is on a worker that does not answer";
  }
  if (safepoint !== undefined) {
    return `stopped at ${safepoint.replace(":", " ")}`;
  }
  if (waiting_calls.length > 0) {
    return `stopped in ${waiting_calls.join(", ")}`;
  }
  return {
    not_started: "stopped before its command",
    executing: "stopped during its command",
    exited: "stopped after its command",
  }[stage];
}
