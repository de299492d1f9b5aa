// Lists, sets and deletes breakpoints.
/** @import { RunSession } from "./run-session.js" */
import { createCommandButton } from "./commands.js";
import { createBox, createElement, createNote, createSelect, updateChildren } from "./dom.js";
import { createCode, escapeControls } from "./format.js";
import { createTable } from "./table.js";

const LOCATIONS = ["before", "running", "signal", "after", "failure", "timeout", "safepoint"];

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
      createCommandButton(session, "Delete", {
        subject: `breakpoint ${id}`,
        execute: async () => {
          await session.deleteResource(`breakpoints/${id}`);
          return { message: `Deleted breakpoint ${id} on ${glob}.` };
        },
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
  const submitContainer = createBox("row");

  async function setBreakpoint() {
    const [sentGlob, sentCondition] = [glob.value, condition.value];
    /** @type {{pending_workers: string[]}} */
    const { pending_workers } = await session.postResource("breakpoints", {
      glob: sentGlob,
      at: label.hidden ? location.value : `safepoint:${label.value}`,
      condition: sentCondition.trim() || undefined,
      once: once.checked,
    });
    const message = `Set a breakpoint on ${sentGlob}.`;
    // The user may have begun the next breakpoint during the request.
    if (glob.value === sentGlob && condition.value === sentCondition) {
      glob.value = condition.value = "";
    }
    return pending_workers.length === 0
      ? { message }
      : {
          message: `${message} It is not yet installed on ${pending_workers.join(", ")}.`,
          incomplete: true,
        };
  }

  location.onchange = () => (label.hidden = location.value !== "safepoint");
  // With the glob as its subject, a pending breakpoint does not disable the button for the next one.
  const renderButton = () =>
    updateChildren(
      submitContainer,
      createCommandButton(session, "Set breakpoint", {
        subject: `on ${glob.value}`,
        execute: setBreakpoint,
      }),
    );
  glob.oninput = renderButton;
  session.addListener(renderButton);
  return createElement(
    "form",
    { class: "row" },
    glob,
    location,
    label,
    condition,
    createElement("label", {}, once, " Once"),
    submitContainer,
  );
}
