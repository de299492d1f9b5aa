/** @import { RunSession } from "./run-session.js" */
import { ApiError } from "./api.js";
import { createCommandButton } from "./commands.js";
import { createBox, createElement, createNote, createSection, updateChildren } from "./dom.js";
import { createDiffSection } from "./diff-section.js";
import { describePosition } from "./epoch-text.js";
import {
  createCode,
  createCodeBlock,
  createTaskStateLabel,
  escapeControls,
  formatDuration,
  formatQuantity,
  formatWords,
} from "./format.js";
import { NeighborPanel } from "./neighbor-panel.js";
import { RestartDialog } from "./restart-dialog.js";
import { createTaskLink, formatRoute } from "./route.js";
import { createTable } from "./table.js";
import { TaskLog } from "./task-log.js";

/** Shows the selected task. Its parts load separately, so an unreachable worker delays only some. */
export class TaskPanel {
  element = createElement("aside", { class: "card stack", "aria-label": "Task" });
  #task = "";
  /** @type {string | undefined} undefined until the summary has loaded */
  #state;
  #attempt = 0;
  /** @type {string | null} */
  #worker = null;
  #commands = createBox("stack");
  #details = createBox("stack");
  #session;
  #log;
  #summary;
  /** The last backtrace or comparison. */
  #queryResult = createBox("stack");
  #inspection;
  #neighbors;

  /** @param {RunSession} session */
  constructor(session) {
    this.#session = session;
    this.#log = new TaskLog(session);
    this.#summary = session.createPanel((signal) => this.#loadSummary(signal), {
      pollsWhileFrozen: true,
    });
    this.#inspection = session.createPanel((signal) => this.#loadInspection(signal));
    this.#neighbors = new NeighborPanel(session);
    this.#details.append(
      this.#commands,
      this.#queryResult,
      this.#log.element,
      this.#inspection.element,
      this.#neighbors.element,
    );
    session.addListener((change) => {
      if (change === "transition") {
        this.#queryResult.replaceChildren();
      }
      this.#renderCommands();
    });
  }

  /** @param {string | null} task */
  selectTask(task) {
    this.#task = task ?? "";
    this.#state = undefined;
    this.element.hidden = task === null;
    this.element.replaceChildren();
    if (task === null) {
      return;
    }
    this.element.append(
      createElement(
        "a",
        { class: "close", href: formatRoute(this.#session.run), "aria-label": "Close" },
        "×",
      ),
      this.#summary.element,
      this.#details,
    );
    this.#details.hidden = false;
    this.element.scrollTop = 0;
    this.#queryResult.replaceChildren();
    this.#renderCommands();
    for (const panel of [this.#summary, this.#inspection]) {
      panel.element.replaceChildren(createNote("Loading…"));
      panel.reloadNow();
    }
    this.#log.showLog(task);
    this.#neighbors.showNeighbors(task);
  }

  /** @param {AbortSignal} signal */
  async #loadSummary(signal) {
    const [session, task] = [this.#session, this.#task];
    /** @type {[TaskNeighbors, TaskExplanation]} */
    const [neighbors, { decision, reason }] = await Promise.all([
      session.getResource("neighbors", { task, limit: 0 }, signal),
      session.getResource("explain", { task }, signal),
    ]).catch((error) => {
      // The other parts would repeat this error.
      this.#details.hidden ||= error instanceof ApiError && error.code === "not_found";
      throw error;
    });
    this.#details.hidden = false;
    const { state, attempt, stopped_attempt, worker, elapsed_ms, waiting_detail } = neighbors.task;
    const facts = [
      `Attempt ${stopped_attempt ?? attempt}`,
      worker,
      worker && formatDuration(elapsed_ms),
      waiting_detail && `waiting on ${waiting_detail}`,
    ];
    const executes = decision === "executed" && !["succeeded", "failed"].includes(state);
    this.#state = state;
    this.#attempt = attempt;
    this.#worker = worker;
    this.#renderCommands();
    return [
      createElement(
        "header",
        { class: "stack compact" },
        createBox(
          "row",
          createElement("h2", { class: "task-name" }, escapeControls(task)),
          createTaskStateLabel(neighbors.task),
        ),
        createNote(escapeControls(facts.filter(Boolean).join(" · "))),
        createElement(
          "p",
          { class: "muted sentence" },
          escapeControls(
            stopped_attempt === undefined
              ? `${executes ? "executes" : formatWords(decision)}: ${reason}`
              : reason,
          ),
        ),
      ),
    ];
  }

  #renderCommands() {
    const [session, task, state] = [this.#session, this.#task, this.#state];
    const { status } = session;
    const isReachableAndFrozen =
      state === "frozen" &&
      status.unreachable_workers.every(({ worker }) => worker !== this.#worker);
    updateChildren(
      this.#commands,
      session.mayControl &&
        state !== undefined &&
        createBox(
          "row",
          createCommandButton(session, "Restart…", {
            subject: task,
            execute: () => new RestartDialog(session, task).open(),
          }),
          createCommandButton(session, "Step", {
            subject: task,
            execute: () => stepTask(session, task),
            enabled:
              state === "pending"
                ? status.state === "frozen"
                : isReachableAndFrozen && status.state !== "stepping",
          }),
          createCommandButton(session, "Backtrace", {
            subject: task,
            execute: () => this.#showBacktrace(task),
            enabled: isReachableAndFrozen,
          }),
          createCommandButton(session, "Compare attempts", {
            subject: task,
            execute: () => this.#showDiff(task),
            enabled: this.#attempt > (state === "pending" ? 2 : 1),
          }),
        ),
    );
  }

  /** @param {string} task */
  async #showDiff(task) {
    const diff = await this.#session.getResource("diff", { task });
    if (task === this.#task) {
      this.#queryResult.replaceChildren(createDiffSection(diff));
    }
  }

  /** @param {string} task */
  async #showBacktrace(task) {
    const { epoch } = this.#session.status;
    /** @type {Backtrace} */
    const { processes } = await this.#session.getResource("backtrace", { task });
    if (task !== this.#task || epoch !== this.#session.status.epoch) {
      return {
        message: `The backtrace of ${task} was discarded, because the selection or the epoch changed.`,
        incomplete: true,
      };
    }
    const lines = processes.flatMap(({ pid, command, error, threads }) => [
      `Process ${pid}: ${command}`,
      ...(error === null ? [] : [`  ${error}`]),
      ...threads.flatMap(({ id, name, frames, runtime_frames }) => [
        `  Thread ${id} (${name})`,
        ...(runtime_frames
          ? [...runtime_frames.map((frame) => `    ${frame}`), "   Native frames:"]
          : []),
        ...frames.map((frame) => `    ${frame}`),
      ]),
    ]);
    this.#queryResult.replaceChildren(
      createSection(
        "Backtrace",
        lines.length > 0
          ? createCodeBlock(lines.join("\n"))
          : createNote("The task has no processes."),
      ),
    );
  }

  /** @param {AbortSignal} signal */
  async #loadInspection(signal) {
    /** @type {TaskInspection} */
    const inspection = await this.#session.getResource("inspect", { task: this.#task }, signal);
    const { state, complete, command, env, variables, processes, inputs, outputs } = inspection;
    return [
      !complete &&
        createBox("error", "The task's processes and variables could not be read from its worker."),
      complete &&
        state === "frozen" &&
        createNote(escapeControls(`The task ${describePosition(inspection)}.`)),
      createSection("Command", createCodeBlock(command)),
      createListSection("Variables", Object.entries(variables), ([name, value]) => [
        createCode(name),
        createCode(JSON.stringify(value)),
      ]),
      createListSection("Processes", processes, (process) => [
        String(process.pid),
        process.state,
        createCode(process.command),
      ]),
      createListSection("Environment", Object.entries(env), ([name, value]) => [
        createCode(`${name}=${value}`),
      ]),
      createListSection("Inputs", inputs, (handle) =>
        createHandleCells(
          handle,
          handle.task !== null &&
            createNote("from ", createTaskLink(this.#session.run, handle.task)),
        ),
      ),
      createListSection("Outputs", outputs, (handle) => createHandleCells(handle)),
    ];
  }
}

/** The step's card says where it ends. @param {RunSession} session @param {string} task */
async function stepTask(session, task) {
  const { command_epoch } = await session.sendCommand("step", { task, timeout_ms: 0 });
  return { message: `Began a step of ${task} in epoch ${command_epoch}.` };
}

/**
 * Returns a titled table, or nothing if there are no items.
 * @template Item
 * @param {string} title
 * @param {Item[]} items
 * @param {(item: Item) => import("./dom.js").Child[]} createCells
 */
function createListSection(title, items, createCells) {
  return items.length > 0 && createSection(title, createTable([], items, createCells));
}

/** @param {Handle} handle @param {import("./dom.js").Child} [producer] */
function createHandleCells({ path, size, sha256 }, producer) {
  return [
    createBox("", createCode(path), producer),
    size !== null && formatQuantity(size, "byte"),
    sha256 && createBox("muted digest", sha256.slice(0, 12)),
  ];
}
