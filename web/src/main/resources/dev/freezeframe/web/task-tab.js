// The table of tasks. The server filters, sorts and pages it.
/** @import { RunSession } from "./run-session.js" */
import {
  createBox,
  createButton,
  createElement,
  createNote,
  createSelect,
  createTable,
} from "./dom.js";
import {
  createStateLabel,
  escapeControls,
  formatCount,
  formatDuration,
  formatWords,
} from "./format.js";
import { createTaskLink } from "./route.js";

const PAGE_SIZE = 50;
const STATES = ["running", "frozen", "failed", "pending", "succeeded"];
const WAIT_REASONS =
  "dependency failed_dependency revalidation previous_attempt resume capacity matching_worker pool worker inputs receive breakpoint save second_machine".split(
    " ",
  );

/** @param {RunSession} session @returns {import("./run-view.js").Tab} */
export function createTaskTab(session) {
  const search = createElement("input", {
    class: "grow",
    type: "search",
    placeholder: "Task ID or glob",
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
  let offset = 0;

  const panel = session.createPanel(async () => {
    /** @type {TaskList} */
    const { tasks, total } = await session.getResource("tasks", {
      glob: search.value === "" || /[*?]/.test(search.value) ? search.value : `*${search.value}*`,
      state: state.value,
      waiting_on: waitingOn.value,
      sort: sort.value,
      offset,
      limit: PAGE_SIZE,
    });
    return [
      createTable(["Task", "State", "Attempt", "Worker", "Elapsed", "Waiting on"], tasks, (task) =>
        createCells(session.run, task),
      ),
      createBox(
        "row",
        createBox(
          "grow muted",
          tasks.length === 0
            ? "No tasks match."
            : `${formatCount(offset + 1)} to ${formatCount(offset + tasks.length)} of ${formatCount(total)}`,
        ),
        createButton("Previous", () => showPage(offset - PAGE_SIZE), { disabled: offset === 0 }),
        createButton("Next", () => showPage(offset + PAGE_SIZE), {
          disabled: offset + PAGE_SIZE >= total,
        }),
      ),
    ];
  });

  /** @param {number} pageOffset */
  function showPage(pageOffset) {
    offset = Math.max(0, pageOffset);
    panel.reloadNow();
  }

  const filters = createBox("row", search, state, waitingOn, sort);
  filters.oninput = () => showPage(0);
  return { element: createBox("stack", filters, panel.element), reload: () => panel.reloadNow() };
}

/** @param {string} run @param {TaskInfo} info */
function createCells(run, { task, state, attempt, worker, elapsed_ms, waiting_detail }) {
  return [
    createTaskLink(run, task),
    createStateLabel(state),
    String(attempt),
    worker,
    worker && formatDuration(elapsed_ms),
    waiting_detail && createNote(escapeControls(waiting_detail)),
  ];
}
