// When the machines finished each phase, what they spent their time on, and why the last were last.
/** @import { RunSession } from "./run-session.js" */
import { createBox, createButton, createNote, createSection } from "./dom.js";
import { formatDuration, formatQuantity, formatWords } from "./format.js";
import { LivePanel } from "./live-panel.js";
import { createTaskLink } from "./route.js";
import { createTable } from "./table.js";

/**
 * Each load calls the workers of every machine, so only a click starts one.
 * @param {RunSession} session
 */
export function createMachineProfile(session) {
  const panel = new LivePanel(async (signal) => {
    /** @type {MachineProfile} */
    const profile = await session.getResource("machine-profile", {}, signal);
    return [
      createSection("Machines done", createPhaseTable(profile)),
      createSection(
        "Until 90% were done",
        ...(profile.usage
          ? createUsage(profile.usage)
          : [createNote("No worker has samples of that time.")]),
      ),
      createSection("Last machines", createLastMachineTable(profile)),
    ];
  });
  const button = createButton("Profile the machines", () => panel.reloadNow());
  return createBox("stack", createBox("row", button), panel.element);
}

/** @param {number} share */
function formatShare(share) {
  return `${Math.round(100 * share)}%`;
}

/** @param {MachineProfile} profile */
function createPhaseTable({ phases, total }) {
  return createTable(
    ["Phase", "Attempts", "Half", "90%", "Last", "Input p50 / p99", "Execution", "Save"],
    [...phases, total],
    (phase) => [
      phase.name,
      String(phase.attempt_count),
      ...[phase.half_done_ms, phase.ninety_percent_done_ms, phase.all_done_ms].map(formatDuration),
      ...[phase.input, phase.execution, phase.save].map(
        (step) => `${formatDuration(step.p50_ms)} / ${formatDuration(step.p99_ms)}`,
      ),
    ],
  );
}

/** @param {NonNullable<MachineProfile["usage"]>} usage */
function createUsage(usage) {
  const rows = Object.entries({
    "Tasks and other processes": usage.task_cpu_ms,
    Workers: usage.worker_cpu_ms,
    "Network and other interrupts": usage.interrupt_cpu_ms,
    "Withheld by the host": usage.stolen_cpu_ms,
    "Waiting for the disk": usage.io_wait_cpu_ms,
    Idle: usage.idle_cpu_ms,
  });
  const capacityMs = rows.reduce((sum, [, cpuMs]) => sum + cpuMs, 0);
  const [sent, written] = [usage.sent_bytes, usage.written_bytes].map((bytes) =>
    (bytes / 1e9).toFixed(1),
  );
  return [
    createTable(["Use", "Share", "CPU time"], rows, ([name, cpuMs]) => [
      name,
      formatShare(cpuMs / Math.max(1, capacityMs)),
      formatDuration(cpuMs),
    ]),
    createNote(
      `${formatQuantity(usage.machine_count, "machine")} sent ${sent} GB and wrote ${written} GB. Disks were busy ${formatShare(usage.disk_busy_share)} of the time.`,
    ),
  ];
}

/** @param {MachineProfile} profile */
function createLastMachineTable({ run, last_machines }) {
  return createTable(
    ["Machine", "Done", "CPU withheld", "Last task", "Longest step"],
    last_machines,
    (last) => [
      last.machine,
      formatDuration(last.done_ms),
      last.stolen_share === null ? "unknown" : formatShare(last.stolen_share),
      createTaskLink(run, last.task),
      `${last.cause === "dependency" ? `waiting for ${last.last_dependency}` : formatWords(last.cause)}, ${formatDuration(last.cause_ms)}`,
    ],
  );
}
