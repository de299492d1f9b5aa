// Shows the list of runs, and the run that the URL selects.
import { describeError, formatUrl, requestJson } from "./api.js";
import { createBox, createElement, createNote } from "./dom.js";
import { createCode, createStateLabel, escapeControls } from "./format.js";
import { LivePanel } from "./live-panel.js";
import { showNotice } from "./notices.js";
import { formatRoute, getRoute } from "./route.js";
import { RunSession } from "./run-session.js";
import { showRun } from "./run-view.js";

const RUN_LIST_INTERVAL_MS = 2000;

const runContainer = /** @type {HTMLElement} */ (document.getElementById("run"));
/** @type {Promise<{name: string, role: string}>} */
const userRequest = requestJson(formatUrl("user"));
/** @type {{run: string, controller: AbortController} | undefined} */
let selection;

async function loadRunList() {
  /** @type {{runs: RunSummary[]}} */
  const { runs } = await requestJson(formatUrl("runs"));
  runs.reverse();
  if (getRoute().run === null && runs.length > 0) {
    location.replace(formatRoute(runs[0].run));
  } else if (getRoute().run === null) {
    runContainer.replaceChildren(
      createNote("There are no runs. Start one with ", createCode("freezeframe submit FILE"), "."),
    );
  }
  return runs.map(createRunLink);
}

/** @param {RunSummary} summary */
function createRunLink({ run, name, state, submitted_by }) {
  return createElement(
    "a",
    { href: formatRoute(run), "aria-current": String(run === getRoute().run) },
    createBox(
      "",
      createElement("span", { class: "muted" }, `${run} `),
      createElement("b", {}, escapeControls(name)),
    ),
    createBox("muted", createStateLabel(state), ` · ${submitted_by}`),
  );
}

async function openSelectedRun() {
  const { run } = getRoute();
  if (run === selection?.run) {
    return;
  }
  runList.reloadNow();
  if (run === null) {
    return;
  }
  selection?.controller.abort();
  selection = { run, controller: new AbortController() };
  const { signal } = selection.controller;
  runContainer.replaceChildren();
  try {
    const [status, user] = await Promise.all([
      requestJson(formatUrl(`runs/${encodeURIComponent(run)}`), { signal }),
      userRequest,
    ]);
    signal.throwIfAborted();
    showRun(runContainer, new RunSession(status, user.role !== "viewer", signal), signal);
  } catch (error) {
    if (!signal.aborted) {
      runContainer.replaceChildren(
        createElement("p", { class: "error" }, escapeControls(describeError(error))),
      );
    }
  }
}

// A command that fails, such as one with a stale epoch, ends here with the server's explanation.
addEventListener("unhandledrejection", (event) => {
  event.preventDefault();
  showNotice(describeError(event.reason), "failed");
});
addEventListener("hashchange", openSelectedRun);

const runList = new LivePanel(loadRunList);
document.getElementById("run-list")?.append(runList.element);
setInterval(() => document.hidden || runList.scheduleReload(), RUN_LIST_INTERVAL_MS);
openSelectedRun();
userRequest.then(({ name, role }) =>
  document.getElementById("user")?.append(`User ${name}, role ${role}`),
);
