// The selected run and task are kept in the URL's fragment, so links and the back button work.
import { createElement } from "./dom.js";
import { escapeControls } from "./format.js";

export function getRoute() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return { run: parameters.get("run"), task: parameters.get("task") };
}

/** @param {string} run @param {string} [task] */
export function formatRoute(run, task) {
  return `#${new URLSearchParams(task === undefined ? { run } : { run, task })}`;
}

/** @param {string} run @param {string} task */
export function createTaskLink(run, task) {
  return createElement(
    "a",
    { class: "task-name", href: formatRoute(run, task) },
    escapeControls(task),
  );
}
