// Restarts a task after showing what will rerun.
/** @import { RunSession } from "./run-session.js" */
import { describeError } from "./api.js";
import { createBox, createButton, createElement, createSection, createTable } from "./dom.js";
import { createCode, escapeControls, formatCount, formatQuantity } from "./format.js";
import { showNotice } from "./notices.js";

const ACKNOWLEDGEMENT_TIMEOUT_MS = 5000;

/** @param {RunSession} session @param {string} task */
export async function openRestartDialog(session, task) {
  /** @type {[Required<CommandReply>, TaskInspection]} */
  const [preview, inspection] = await Promise.all([
    session.postResource("restart", { task, dry_run: true, expected_epoch: session.status.epoch }),
    session.getResource("inspect", { task }),
  ]);
  const command = createElement(
    "textarea",
    { rows: "4", spellcheck: "false", "aria-label": "Command" },
    inspection.command,
  );
  const originalCommand = command.value;
  const environment = createElement("textarea", {
    rows: "2",
    spellcheck: "false",
    placeholder: "NAME=value",
  });
  const errorText = createElement("p", { class: "error", role: "alert" });
  const dialog = createElement("dialog", { "aria-label": "Restart" });

  const confirmButton = createButton(
    "Restart",
    async () => {
      confirmButton.disabled = true;
      try {
        const { restart } = await session.sendCommand("restart", {
          task,
          // The user agrees to this preview, even if the page behind the dialog has moved on.
          expected_epoch: preview.epoch,
          command: command.value === originalCommand ? undefined : command.value,
          env: parseEnvironment(environment.value),
          timeout_ms: ACKNOWLEDGEMENT_TIMEOUT_MS,
        });
        dialog.close();
        announceRestart(/** @type {RestartResult} */ (restart));
      } catch (error) {
        errorText.textContent = escapeControls(describeError(error));
        confirmButton.disabled = false;
      }
    },
    { class: "primary" },
  );

  dialog.append(
    createBox(
      "stack",
      createElement("h2", {}, `Restart ${escapeControls(task)}`),
      createElement("label", {}, "Command", command),
      createElement("label", {}, "Environment variables to set, one per line", environment),
      ...createPreview(preview.restart),
      errorText,
      createBox(
        "row",
        createBox(
          "grow muted",
          preview.state === "running" &&
            "The run is executing, so more tasks may be affected by the time you confirm.",
        ),
        createButton("Cancel", () => dialog.close()),
        confirmButton,
      ),
    ),
  );
  dialog.onclose = () => dialog.remove();
  document.querySelector("dialog")?.remove();
  document.body.append(dialog);
  dialog.showModal();
}

/** @param {RestartResult} restart */
function createPreview({ superseded, message_ranges }) {
  return [
    createSection(
      `${formatQuantity(superseded.length, "task")} will rerun`,
      createTable([], superseded, ({ task, attempt }) => [
        createCode(task),
        `supersedes attempt ${attempt}`,
      ]),
    ),
    message_ranges.length > 0 &&
      createSection(
        "Messages",
        createTable([], message_ranges, (range) => [
          createBox("", createCode(range.sender), " → ", createCode(range.receiver)),
          `${formatCount(range.first_sequence)} to ${formatCount(range.last_sequence)} ${range.action}`,
        ]),
      ),
  ];
}

/** @param {string} text */
function parseEnvironment(text) {
  const entries = text
    .split("\n")
    .filter((line) => line.trim() !== "")
    .map((line) => {
      const separatorIndex = line.indexOf("=");
      if (separatorIndex < 1) {
        throw new Error(`"${line}" is not of the form NAME=value`);
      }
      return [line.slice(0, separatorIndex).trim(), line.slice(separatorIndex + 1)];
    });
  return Object.fromEntries(entries);
}

/** @param {RestartResult} restart */
function announceRestart({ superseded, pending }) {
  if (pending.length === 0) {
    showNotice(
      `Restart acknowledged: ${formatQuantity(superseded.length, "attempt")} superseded.`,
      "succeeded",
    );
  } else {
    showNotice(
      `Restart pending: waiting for ${[...new Set(pending.map(({ worker }) => worker))].join(", ")}.`,
      "missing",
    );
  }
}
