// Shows the list of runs, and the run that the URL selects.
import { ApiError, formatUrl, requestJson } from "./api.js";
import { createNote, updateChildren } from "./dom.js";
import { createCode, createErrorText } from "./format.js";
import { pollUntilAborted } from "./polling.js";
import { formatRoute, getRoute } from "./route.js";
import { createRunList } from "./run-list.js";
import { requestStatus, RunSession } from "./run-session.js";
import { showRun } from "./run-view.js";

const STATUS_INTERVAL_MS = 250;

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const runContainer = getElement("run");
const listToggle = getElement("run-list-toggle");
/** @type {{run: string | null, controller: AbortController} | undefined} */
let selection;

/** @param {RunSummary | undefined} newestRun */
function selectDefaultRun(newestRun) {
  if (getRoute().run !== null) {
    return;
  }
  if (newestRun) {
    location.replace(formatRoute(newestRun.run));
  } else {
    updateChildren(
      runContainer,
      createNote("There are no runs. Start one with ", createCode("freezeframe submit FILE"), "."),
    );
  }
}

function openSelectedRun() {
  const { run } = getRoute();
  if (run === selection?.run) {
    return;
  }
  selection?.controller.abort();
  selection = { run, controller: new AbortController() };
  listToggle.ariaExpanded = "false";
  document.title = "Freezeframe";
  runContainer.replaceChildren(createNote("Loading…"));
  if (run !== null) {
    followRun(run, selection.controller.signal);
  }
}

/** @param {string} run @param {AbortSignal} signal */
function followRun(run, signal) {
  /** @type {RunSession | undefined} */
  let session;
  pollUntilAborted(
    async () => (session ? session.refreshStatus() : (session = await openSession(run, signal))),
    (message, error) =>
      session
        ? session.setConnectionError(
            message,
            error instanceof ApiError && error.code === "not_found",
          )
        : updateChildren(runContainer, createErrorText(`Cannot load ${run}: ${message}`)),
    STATUS_INTERVAL_MS,
    signal,
  );
}

/** @param {string} run @param {AbortSignal} signal */
async function openSession(run, signal) {
  const [status, { name, role }] = await Promise.all([
    requestStatus(run, signal),
    requestJson(formatUrl("user"), { signal }),
  ]);
  const session = new RunSession(status, role !== "viewer", signal);
  getElement("user").textContent = `User ${name}, role ${role}`;
  showRun(runContainer, session);
  return session;
}

listToggle.onclick = () => (listToggle.ariaExpanded = String(listToggle.ariaExpanded !== "true"));
getElement("run-list").append(...createRunList(selectDefaultRun));
addEventListener("hashchange", openSelectedRun);
openSelectedRun();
