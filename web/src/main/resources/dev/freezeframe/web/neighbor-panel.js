/** @import { RunSession } from "./run-session.js" */
import { createSection } from "./dom.js";
import { createTaskStateLabel } from "./format.js";
import { createTaskLink } from "./route.js";
import { RemoteTable } from "./table.js";

const KINDS = /** @type {const} */ ([
  ["dependencies", "Dependencies"],
  ["dependents", "Dependents"],
  ["senders", "Receives from"],
  ["receivers", "Sends to"],
]);

/** The tasks that are adjacent to one task, in a table for each kind. */
export class NeighborPanel {
  #task = "";
  /** @type {RemoteTable[]} in the order of `KINDS` */
  #tables = [];
  #session;
  #panel;

  /** @param {RunSession} session */
  constructor(session) {
    this.#session = session;
    this.#panel = session.createPanel((signal) => this.#loadSections(signal));
    this.element = this.#panel.element;
  }

  /** @param {string} task */
  showNeighbors(task) {
    this.#task = task;
    this.#tables = KINDS.map(() => new RemoteTable(() => this.#panel.reloadNow()));
    this.element.replaceChildren();
    this.#panel.reloadNow();
  }

  /** @param {AbortSignal} signal */
  #loadSections(signal) {
    const [session, task] = [this.#session, this.#task];
    /** @type {Record<number, Promise<TaskNeighbors>>} one reply has a page of every kind */
    const repliesByOffset = {};
    return Promise.all(
      KINDS.map(async ([kind, title], index) => {
        const table = await this.#tables[index].loadTable([], async (range) => {
          repliesByOffset[range.offset] ??= session.getResource(
            "neighbors",
            { task, ...range },
            signal,
          );
          const { tasks, total } = (await repliesByOffset[range.offset])[kind];
          const rows = tasks.map((neighbor) => [
            createTaskLink(session.run, neighbor.task),
            createTaskStateLabel(neighbor),
          ]);
          return { rows, total };
        });
        return table && createSection(title, table);
      }),
    );
  }
}
