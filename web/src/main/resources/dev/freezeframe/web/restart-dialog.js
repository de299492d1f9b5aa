// Restarts a task after showing what will rerun.
/** @import { RunSession } from "./run-session.js" */
import { ApiError } from "./api.js";
import { createCommandButton, describeFailure } from "./commands.js";
import {
  createBox,
  createButton,
  createElement,
  createNote,
  createSection,
  updateChildren,
} from "./dom.js";
import { createCode, escapeControls, formatCount, formatQuantity } from "./format.js";
import { RestartForm } from "./restart-form.js";
import { createTable } from "./table.js";

const ACKNOWLEDGEMENT_TIMEOUT_MS = 5000;

/** @type {Map<string, RestartForm>} what was typed but not applied, by run and task */
const drafts = new Map();

export class RestartDialog {
  #dialog = createElement("dialog", { "aria-label": "Restart" });
  #preview = createBox("stack");
  #errorText = createElement("p", { class: "error", role: "alert" });
  #previewEpoch = 0;
  #session;
  #task;
  #draftKey;
  #form;

  /** @param {RunSession} session @param {string} task */
  constructor(session, task) {
    this.#session = session;
    this.#task = task;
    this.#draftKey = `${session.run}/${task}`;
    this.#form = drafts.get(this.#draftKey) ?? new RestartForm();
  }

  /** Shows the dialog for as long as its run and task stay selected. */
  async open() {
    const route = location.hash;
    await this.#loadPreview();
    if (location.hash !== route || this.#session.signal.aborted) {
      return;
    }
    const dialog = this.#dialog;
    const buttons = createBox("row");
    const closeDialog = () => dialog.close();
    const removeListener = this.#session.addListener(() =>
      updateChildren(buttons, ...this.#createButtons()),
    );
    drafts.set(this.#draftKey, this.#form);
    this.#form.rerunConsumers.onchange = () => this.#refreshPreview();
    addEventListener("hashchange", closeDialog);
    dialog.onclose = () => {
      removeEventListener("hashchange", closeDialog);
      removeListener();
      dialog.remove();
    };
    const title = createElement(
      "h2",
      {},
      escapeControls(`Restart ${this.#task} in ${this.#session.run}`),
    );
    dialog.append(
      createBox(
        "stack",
        title,
        this.#form.element,
        this.#preview,
        createElement("footer", { class: "stack" }, this.#errorText, buttons),
      ),
    );
    document.body.append(dialog);
    dialog.showModal();
  }

  #createButtons() {
    return [
      createBox("grow error", escapeControls(this.#session.connectionError)),
      createButton("Cancel", () => this.#discardDraft(), {
        disabled: this.#session.isPending(`Restart ${this.#task}`),
      }),
      createCommandButton(this.#session, "Restart", {
        subject: this.#task,
        execute: () => this.#restartTask(),
        enabled: !this.#session.isPending("Preview"),
        primary: true,
      }),
    ];
  }

  #discardDraft() {
    drafts.delete(this.#draftKey);
    this.#dialog.close();
  }

  async #loadPreview() {
    const [session, task] = [this.#session, this.#task];
    await session.refreshStatus();
    /** @type {[Required<CommandReply>, TaskInspection]} */
    const [preview, { command }] = await Promise.all([
      session.postResource("restart", {
        task,
        dry_run: true,
        rerun_consumers: this.#form.rerunConsumers.checked,
        expected_epoch: session.status.epoch,
      }),
      session.getResource("inspect", { task }),
    ]);
    this.#previewEpoch = preview.epoch;
    this.#form.setCurrentCommand(command);
    updateChildren(this.#preview, ...createPreview(preview));
  }

  #refreshPreview() {
    return this.#session
      .trackCommand("Preview", () => this.#loadPreview())
      .catch((error) => this.#showError(describeFailure("The preview", error)));
  }

  /** @param {string} message */
  #showError(message) {
    this.#errorText.textContent = escapeControls(message);
  }

  async #restartTask() {
    this.#showError("");
    try {
      const { restart } = await this.#session.sendCommand("restart", {
        ...this.#form.getFields(),
        task: this.#task,
        // The user agrees to this preview, even if the page behind the dialog has moved on.
        expected_epoch: this.#previewEpoch,
        timeout_ms: ACKNOWLEDGEMENT_TIMEOUT_MS,
      });
      this.#discardDraft();
      return describeRestart(this.#task, /** @type {RestartResult} */ (restart));
    } catch (error) {
      if (!this.#dialog.open) {
        throw error;
      }
      this.#showError(describeFailure("The restart", error));
      if (error instanceof ApiError && error.code === "stale_epoch") {
        this.#errorText.append(". Check the updated preview and confirm again.");
        await this.#refreshPreview();
      }
    }
  }
}

/** @param {Required<CommandReply>} preview */
function createPreview({ state, task_counts, restart: { superseded, stale, message_ranges } }) {
  const staleTasks = new Set(stale);
  const reruns = superseded.filter(({ task }) => !staleTasks.has(task));
  return [
    createSection(
      `${formatQuantity(reruns.length, "task")} will rerun`,
      reruns.length === 0
        ? createNote("The task has not started. The changes apply to its next attempt.")
        : createTable([], reruns, ({ task, attempt }) => [
            createCode(task),
            `supersedes attempt ${attempt}`,
          ]),
    ),
    stale.length > 0 &&
      createSection(
        `${formatQuantity(stale.length, "task")} will rerun only if an input changes`,
        createTable([], stale, (task) => [createCode(task)]),
      ),
    message_ranges.length > 0 &&
      createSection(
        "Messages",
        createTable([], message_ranges, (range) => [
          createBox("", createCode(range.sender), " → ", createCode(range.receiver)),
          `${formatCount(range.first_sequence)} to ${formatCount(range.last_sequence)} ${range.action}`,
        ]),
      ),
    state === "failed" &&
      createNote(
        task_counts.pending > 0
          ? `The failed run starts again, with ${formatQuantity(task_counts.pending, "task")} that had been stopped or had not started.`
          : "The failed run starts again.",
      ),
    state === "running" &&
      createNote("The run is executing, so more tasks may be affected by the time you confirm."),
  ];
}

/** @param {string} task @param {RestartResult} restart */
function describeRestart(task, { superseded, pending }) {
  const workers = [...new Set(pending.map(({ worker }) => worker))];
  return workers.length === 0
    ? {
        message: `Restart acknowledged for ${task}: ${formatQuantity(superseded.length, "attempt")} superseded.`,
      }
    : {
        message: `Restart pending for ${task}: waiting for ${workers.join(", ")}.`,
        incomplete: true,
      };
}
