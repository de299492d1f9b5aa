// The table of tasks. The server filters, sorts and pages it.
/** @import { RunSession } from "./run-session.js" */
import { createBox, createElement, createNote, createSelect } from "./dom.js";
import { createTaskStateLabel, escapeControls, formatDuration, formatWords } from "./format.js";
import { createTaskLink } from "./route.js";
import { persistControl } from "./settings.js";
import { RemoteTable } from "./table.js";

const STATES = ["running", "frozen", "lost", "failed", "pending", "succeeded"];
const WAIT_REASONS =
  "dependency failed_dependency revalidation previous_attempt resume capacity matching_worker pool worker inputs receive breakpoint save second_machine".split(
    " ",
  );

/** @param {RunSession} session @returns {import("./run-view.js").Tab} */
export function createTaskTab(session) {
  const search = createElement("input", {
    class: "grow",
    type: "search",
    placeholder: "Part of an ID, or a glob: link/*",
    "aria-label": "Filter tasks",
  });
  const state = createSelect("State", [["", "Any state"], ...STATES.map((name) => [name, name])]);
  const waitingOn = createSelect("Waiting on", [
    ["", "Waiting on anything"],
    ...WAIT_REASONS.map((name) => [name, formatWords(name)]),
  ]);
  const sort = createSelect("Sort", [
    ["elapsed", "Longest first"],
    ["index", "Workflow order"],
    ["name", "By ID"],
  ]);
  for (const [name, control] of Object.entries({ search, state, waitingOn, sort })) {
    persistControl(`${session.run}/tasks/${name}`, control);
  }

  const table = new RemoteTable(() => panel.reloadNow());
  const panel = session.createPanel(loadTasks, { pollsWhileFrozen: true });

  /** @type {import("./live-panel.js").ContentLoader} */
  async function loadTasks(signal) {
    const text = search.value.trim();
    const query = {
      glob: text === "" || /[*?]/.test(text) ? text : `*${text}*`,
      state: state.value,
      waiting_on: waitingOn.value,
      sort: sort.value,
    };
    const content = await table.loadTable(
      ["Task", "State", "Attempt", "Worker", "Elapsed", "Waiting on"],
      async (range) => {
        /** @type {TaskList} */
        const { tasks, total } = await session.getResource("tasks", { ...query, ...range }, signal);
        return { rows: tasks.map((task) => createCells(session.run, task)), total };
      },
    );
    return [content ?? createNote("No tasks match.")];
  }

  const filters = createBox("row", search, state, waitingOn, sort);
  filters.oninput = () => table.showPage(0);
  return { element: createBox("stack", filters, panel.element), reload: () => panel.reloadNow() };
}

/** @param {string} run @param {TaskInfo} info */
function createCells(run, info) {
  const { task, attempt, stopped_attempt, worker, elapsed_ms, waiting_detail } = info;
  return [
    createTaskLink(run, task),
    createTaskStateLabel(info),
    String(stopped_attempt ?? attempt),
    worker,
    worker && formatDuration(elapsed_ms),
    waiting_detail && createNote(escapeControls(waiting_detail)),
  ];
}
