// Where the run's time went: every attempt on a time axis, and the critical path.
/** @import { RunSession } from "./run-session.js" */
import { createBox, createElement, createNote, createSection } from "./dom.js";
import { createStateLabel, formatDuration, formatOutcome, formatQuantity } from "./format.js";
import { createMachineProfile } from "./machine-profile.js";
import { createTaskLink } from "./route.js";
import { createTable } from "./table.js";

const RELOAD_INTERVAL_MS = 500;
const LEGEND = [
  "queue",
  "input",
  "execution",
  "save",
  "critical",
  "unfinished",
  "failed",
  "superseded",
];

/**
 * @param {RunSession} session
 * @param {import("./timeline-chart.js").TimelineChart} chart
 * @returns {import("./run-view.js").Tab}
 */
export function createTimelineTab(session, chart) {
  const panel = session.createPanel(
    async (signal) => {
      /** @type {Profile} */
      const profile = await session.getResource("profile", { timeline: true }, signal);
      chart.showProfile(profile);
      return [
        createNote(summarizeTotals(profile.totals)),
        !profile.complete && createNote("Input and save times were not recorded for this run."),
        profile.critical_path.length > 0 &&
          createSection("Critical path", createPathTable(profile)),
      ];
    },
    { minIntervalMs: RELOAD_INTERVAL_MS },
  );
  const element = createBox(
    "stack",
    createBox(
      "row",
      createBox("grow muted", "Drag to zoom. Paused time is omitted."),
      createElement(
        "a",
        { class: "link", href: session.formatUrl("trace"), download: `${session.run}.trace.json` },
        "Download for Perfetto",
      ),
      chart.zoomOutButton,
    ),
    chart.element,
    createBox("row legend", ...LEGEND.map((name) => createStateLabel(name))),
    panel.element,
    createMachineProfile(session),
  );
  return { element, reload: () => panel.reloadNow() };
}

/** @param {Profile["totals"]} totals */
function summarizeTotals(totals) {
  const [queue, input, execution, save] = formatPhases(totals);
  const reuse =
    totals.reused_count > 0 ? ` ${formatQuantity(totals.reused_count, "result")} reused.` : "";
  return `Sum of ${formatQuantity(totals.attempt_count, "attempt")}: queue ${queue}, input ${input}, execution ${execution}, save ${save}.${reuse}`;
}

/** @param {PhaseDurations} durations */
function formatPhases({ queue_ms, input_ms, execution_ms, save_ms }) {
  return [queue_ms, input_ms, execution_ms, save_ms].map(formatDuration);
}

/** @param {Profile} profile */
function createPathTable({ run, critical_path }) {
  const hasRetries = critical_path.some((step) => step.earlier_attempts_ms > 0);
  return createTable(
    [
      "Task",
      "Outcome, worker",
      "Queue",
      "Input",
      "Execution",
      "Save",
      ...(hasRetries ? ["Earlier attempts"] : []),
    ],
    critical_path,
    (step) => [
      createTaskLink(run, step.task),
      createBox("", createStateLabel(formatOutcome(step.outcome)), createNote(step.worker)),
      ...formatPhases(step),
      ...(hasRetries ? [formatDuration(step.earlier_attempts_ms)] : []),
    ],
  );
}
