// The list of runs, newest first, and its filter.
import { formatUrl, requestJson } from "./api.js";
import { runAfterClick } from "./clicks.js";
import { createBox, createElement, createNote, updateChildren } from "./dom.js";
import {
  createErrorText,
  createStateLabel,
  escapeControls,
  formatDuration,
  formatTime,
} from "./format.js";
import { pollUntilAborted } from "./polling.js";
import { formatRoute, getRoute } from "./route.js";
import { persistControl } from "./settings.js";
import { createTable } from "./table.js";

const POLL_INTERVAL_MS = 1000;

/** @param {(newestRun: RunSummary | undefined) => void} onLoad */
export function createRunList(onLoad) {
  const filter = createElement("input", {
    type: "search",
    placeholder: "Name, user or state",
    "aria-label": "Filter runs",
  });
  const warning = createBox("stack");
  const list = createBox("stack");
  /** @type {RunSummary[]} */
  let runs = [];

  function renderList() {
    const words = filter.value.toLowerCase().split(/\s+/);
    const matches = runs.filter(({ run, name, state, submitted_by }) => {
      const text = `${run} ${name} ${state} ${submitted_by}`.toLowerCase();
      return words.every((word) => text.includes(word));
    });
    updateChildren(
      list,
      matches.length > 0
        ? createTable([], matches, (summary) => [createRunLink(summary)])
        : runs.length > 0 && createNote("No runs match."),
    );
  }

  async function loadRuns() {
    runs = (await requestJson(formatUrl("runs"))).runs.toReversed();
    runAfterClick(() => {
      setOutdated(false);
      renderList();
    });
    onLoad(runs[0]);
  }

  /** @param {boolean} outdated */
  function setOutdated(outdated) {
    updateChildren(warning, outdated && createErrorText("This list is not being updated."));
    list.classList.toggle("outdated", outdated);
  }

  persistControl("runs/filter", filter);
  filter.oninput = renderList;
  addEventListener("hashchange", renderList);
  pollUntilAborted(
    loadRuns,
    () => runAfterClick(() => setOutdated(true)),
    POLL_INTERVAL_MS,
    new AbortController().signal,
  );
  return [filter, warning, list];
}

/** @param {RunSummary} summary */
function createRunLink({ run, name, state, submitted_by, submit_time, elapsed_ms }) {
  return createElement(
    "a",
    { href: formatRoute(run), "aria-current": String(run === getRoute().run), "data-key": run },
    createBox(
      "",
      createElement("span", { class: "muted" }, `${run} `),
      createElement("b", {}, escapeControls(name)),
    ),
    createBox("muted", createStateLabel(state), ` · ${submitted_by}`),
    createBox("muted small", `${formatTime(submit_time)} · ${formatDuration(elapsed_ms)}`),
  );
}
