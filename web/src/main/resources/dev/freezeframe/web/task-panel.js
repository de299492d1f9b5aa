/** @import { RunSession } from "./run-session.js" */
import {
  createBox,
  createButton,
  createElement,
  createNote,
  createSection,
  createTable,
} from "./dom.js";
import {
  createCode,
  createCodeBlock,
  createStateLabel,
  escapeControls,
  formatDuration,
  formatQuantity,
} from "./format.js";
import { openRestartDialog } from "./restart-dialog.js";
import { createTaskLink } from "./route.js";
import { TaskLog } from "./task-log.js";

/** Shows the selected task. Its parts load separately, so an unreachable worker delays only some. */
export class TaskPanel {
  element = createElement("aside", { class: "card stack", "aria-label": "Task" });
  #task = "";
  /** @type {number | undefined} the epoch in which the user asked for a backtrace */
  #backtraceEpoch;
  #session;
  #log;
  #summary;
  #backtrace;
  #inspection;
  #neighbors;

  /** @param {RunSession} session */
  constructor(session) {
    this.#session = session;
    this.#log = new TaskLog(session);
    this.#summary = session.createPanel(() => this.#loadSummary());
    this.#backtrace = session.createPanel(() => this.#loadBacktrace());
    this.#inspection = session.createPanel(() => this.#loadInspection());
    this.#neighbors = session.createPanel(() => this.#loadNeighbors());
  }

  /** @param {string | null} task */
  selectTask(task) {
    if (task === null) {
      this.element.replaceChildren(
        createNote("Select a task in the map or in a table to inspect it."),
      );
      return;
    }
    this.#task = task;
    this.#backtraceEpoch = undefined;
    this.element.replaceChildren(
      this.#summary.element,
      this.#backtrace.element,
      this.#log.element,
      this.#inspection.element,
      this.#neighbors.element,
    );
    for (const panel of [this.#summary, this.#backtrace, this.#inspection, this.#neighbors]) {
      panel.element.replaceChildren();
      panel.reloadNow();
    }
    this.#log.showLog(task);
  }

  async #loadSummary() {
    const session = this.#session;
    /** @type {TaskNeighbors} */
    const neighbors = await session.getResource("neighbors", { task: this.#task });
    const { task, state, attempt, worker, elapsed_ms, waiting_detail } = neighbors.task;
    const facts = [
      `Attempt ${attempt}`,
      worker,
      worker && formatDuration(elapsed_ms),
      waiting_detail && `waiting on ${waiting_detail}`,
    ];
    const mayStep = session.status.state === "frozen" && ["frozen", "pending"].includes(state);
    return [
      createElement(
        "header",
        { class: "stack compact" },
        createBox(
          "row",
          createElement("h2", { class: "task-name" }, escapeControls(task)),
          createStateLabel(state),
        ),
        createNote(escapeControls(facts.filter(Boolean).join(" · "))),
      ),
      session.mayControl &&
        createBox(
          "row",
          createButton("Restart…", () => openRestartDialog(session, task)),
          createButton("Step", () => session.sendCommand("step", { task, timeout_ms: 0 }), {
            disabled: !mayStep,
          }),
          createButton("Backtrace", () => this.#showBacktrace(), { disabled: state !== "frozen" }),
        ),
    ];
  }

  #showBacktrace() {
    this.#backtraceEpoch = this.#session.status.epoch;
    this.#backtrace.element.replaceChildren(createNote("Reading the stacks…"));
    this.#backtrace.reloadNow();
  }

  async #loadBacktrace() {
    if (this.#backtraceEpoch !== this.#session.status.epoch) {
      return [];
    }
    /** @type {Backtrace} */
    const { processes } = await this.#session.getResource("backtrace", { task: this.#task });
    const lines = processes.flatMap(({ pid, command, error, threads }) => [
      `Process ${pid}: ${command}`,
      ...(error === null ? [] : [`  ${error}`]),
      ...threads.flatMap(({ id, name, frames }) => [
        `  Thread ${id} (${name})`,
        ...frames.map((frame) => `    ${frame}`),
      ]),
    ]);
    return [
      createSection(
        "Backtrace",
        lines.length > 0
          ? createCodeBlock(lines.join("\n"))
          : createNote("The task has no processes."),
      ),
    ];
  }

  async #loadInspection() {
    /** @type {TaskInspection} */
    const { complete, command, env, variables, processes, inputs, outputs } =
      await this.#session.getResource("inspect", { task: this.#task });
    return [
      !complete &&
        createBox("error", "The task's processes and variables could not be read from its worker."),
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
      createListSection("Inputs", inputs, createHandleCells),
      createListSection("Outputs", outputs, createHandleCells),
    ];
  }

  async #loadNeighbors() {
    /** @type {TaskNeighbors} */
    const { dependencies, dependents, senders, receivers } = await this.#session.getResource(
      "neighbors",
      { task: this.#task },
    );
    return Object.entries({
      Dependencies: dependencies,
      Dependents: dependents,
      "Receives from": senders,
      "Sends to": receivers,
    }).map(([title, { tasks, total }]) =>
      createListSection(
        title,
        tasks,
        ({ task, state }) => [createTaskLink(this.#session.run, task), createStateLabel(state)],
        total,
      ),
    );
  }
}

/**
 * Returns a titled table, or nothing if there are no items.
 * @template Item
 * @param {string} title
 * @param {Item[]} items
 * @param {(item: Item) => import("./dom.js").Child[]} createCells
 */
function createListSection(title, items, createCells, totalCount = items.length) {
  return totalCount > 0 && createSection(title, createTable([], items, createCells, totalCount));
}

/** @param {Handle} handle */
function createHandleCells({ path, size, sha256 }) {
  return [
    createCode(path),
    size !== null && createNote(formatQuantity(size, "byte")),
    sha256 && createNote(createCode(sha256.slice(0, 12))),
  ];
}
