// Arranges the panels of one run.
/** @import { RunSession } from "./run-session.js" */
import { createBreakpointTab } from "./breakpoint-tab.js";
import { createChannelTab } from "./channel-tab.js";
import { createBox, createButton, createElement, updateChildren } from "./dom.js";
import { createHistoryTab } from "./history-tab.js";
import { getRoute } from "./route.js";
import { createRunHeader, createStatusCards } from "./status-cards.js";
import { TaskMap } from "./task-map.js";
import { TaskPanel } from "./task-panel.js";
import { createTaskTab } from "./task-tab.js";

/** @typedef {{element: HTMLElement, reload: () => unknown}} Tab */

/** @param {HTMLElement} container @param {RunSession} session @param {AbortSignal} signal */
export function showRun(container, session, signal) {
  const map = new TaskMap(session);
  const taskPanel = new TaskPanel(session);
  const tabs = createTabs({
    Tasks: createTaskTab(session),
    Channels: createChannelTab(session),
    Breakpoints: createBreakpointTab(session),
    History: createHistoryTab(session),
  });
  container.replaceChildren(
    createBox(
      "stack",
      createRunHeader(session),
      createBox(
        "columns",
        createBox("stack", createStatusCards(session), map.element, tabs),
        taskPanel.element,
      ),
    ),
  );
  map.startDrawing(signal);

  const selectTask = () => {
    const { task } = getRoute();
    map.selectTask(task);
    taskPanel.selectTask(task);
  };
  addEventListener("hashchange", selectTask, { signal });
  selectTask();
}

/**
 * Keeps only the selected tab in the document, so the others load nothing.
 * @param {Record<string, Tab>} tabs
 */
function createTabs(tabs) {
  const tabList = createElement("div", { role: "tablist" });
  const content = createElement("div", { role: "tabpanel" });
  /** @param {string} selected */
  function selectTab(selected) {
    updateChildren(
      tabList,
      ...Object.keys(tabs).map((name) =>
        createButton(name, () => selectTab(name), {
          role: "tab",
          "aria-selected": String(name === selected),
        }),
      ),
    );
    content.replaceChildren(tabs[selected].element);
    tabs[selected].reload();
  }
  selectTab(Object.keys(tabs)[0]);
  return createBox("card stack", tabList, content);
}
