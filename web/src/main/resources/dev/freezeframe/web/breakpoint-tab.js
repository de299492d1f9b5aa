// Lists, sets and deletes breakpoints.
/** @import { RunSession } from "./run-session.js" */
import {
  createBox,
  createButton,
  createElement,
  createNote,
  createSelect,
  createTable,
  updateChildren,
} from "./dom.js";
import { createCode, escapeControls } from "./format.js";
import { showNotice } from "./notices.js";

const LOCATIONS = ["before", "after", "failure", "timeout", "safepoint"];

/** @param {RunSession} session @returns {import("./run-view.js").Tab} */
export function createBreakpointTab(session) {
  const list = createBox("stack");
  const reload = () => updateChildren(list, createBreakpointTable(session));
  session.addListener(reload);
  return {
    element: createBox("stack", session.mayControl && createBreakpointForm(session), list),
    reload,
  };
}

/** @param {RunSession} session */
function createBreakpointTable(session) {
  const { breakpoints } = session.status;
  if (breakpoints.length === 0) {
    return createNote("This run has no breakpoints.");
  }
  return createTable(
    ["ID", "Tasks", "At", "Condition", "User", ""],
    breakpoints,
    ({ id, glob, at, once, condition, user }) => [
      String(id),
      createCode(glob),
      escapeControls(once ? `${at}, once` : at),
      condition && createCode(condition),
      user,
      createButton("Delete", () => session.deleteResource(`breakpoints/${id}`), {
        disabled: !session.mayControl,
      }),
    ],
  );
}

/** @param {RunSession} session */
function createBreakpointForm(session) {
  const glob = createElement("input", {
    placeholder: "link/*",
    "aria-label": "Task glob",
    required: true,
    size: "14",
  });
  const location = createSelect(
    "Location",
    LOCATIONS.map((name) => [name, name]),
  );
  const label = createElement("input", {
    placeholder: "Label",
    "aria-label": "Safepoint label",
    hidden: true,
    size: "10",
  });
  const condition = createElement("input", {
    class: "grow",
    placeholder: "Condition: attempt > 1",
    "aria-label": "Condition",
  });
  const once = createElement("input", { type: "checkbox" });
  const form = createElement(
    "form",
    { class: "row" },
    glob,
    location,
    label,
    condition,
    createElement("label", {}, once, " Once"),
    createElement("button", {}, "Set breakpoint"),
  );
  location.onchange = () => (label.hidden = location.value !== "safepoint");
  form.onsubmit = async (event) => {
    event.preventDefault();
    /** @type {{pending_workers: string[]}} */
    const { pending_workers } = await session.postResource("breakpoints", {
      glob: glob.value,
      at: label.hidden ? location.value : `safepoint:${label.value}`,
      condition: condition.value.trim() || undefined,
      once: once.checked,
    });
    glob.value = condition.value = "";
    if (pending_workers.length > 0) {
      showNotice(
        `The breakpoint is set, but not yet installed on ${pending_workers.join(", ")}.`,
        "missing",
      );
    }
  };
  return form;
}
