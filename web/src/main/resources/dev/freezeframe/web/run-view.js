// Arranges the panels of one run.
/** @import { RunSession } from "./run-session.js" */
import { createBreakpointTab } from "./breakpoint-tab.js";
import { createChannelTab } from "./channel-tab.js";
import { createBox, createButton, createElement, updateChildren } from "./dom.js";
import { createHistoryTab } from "./history-tab.js";
import { getRoute } from "./route.js";
import { createRunHeader } from "./run-header.js";
import { createStackTab } from "./stack-tab.js";
import { createStatusCards } from "./status-cards.js";
import { TaskMap } from "./task-map.js";
import { TaskPanel } from "./task-panel.js";
import { createTaskTab } from "./task-tab.js";
import { TimelineChart } from "./timeline-chart.js";
import { createTimelineTab } from "./timeline-tab.js";

/** @typedef {{element: HTMLElement, reload: () => unknown}} Tab */

/** @param {HTMLElement} container @param {RunSession} session */
export function showRun(container, session) {
  const map = new TaskMap(session);
  const chart = new TimelineChart();
  const taskPanel = new TaskPanel(session);
  const tabs = createTabs({
    Tasks: createTaskTab(session),
    Timeline: createTimelineTab(session, chart),
    Stacks: createStackTab(session),
    Channels: createChannelTab(session),
    Breakpoints: createBreakpointTab(session),
    History: createHistoryTab(session),
  });
  const columns = createBox(
    "columns",
    createBox("stack", createStatusCards(session), map.element, tabs),
    taskPanel.element,
  );
  container.replaceChildren(createRunHeader(session), columns);
  session.addListener(() => columns.classList.toggle("outdated", session.connectionError !== ""));
  map.startDrawing();

  const selectTask = () => {
    const { task } = getRoute();
    map.selectTask(task);
    chart.selectTask(task);
    taskPanel.selectTask(task);
  };
  addEventListener("hashchange", selectTask, { signal: session.signal });
  selectTask();
}

/**
 * Keeps only the selected tab in the document, so the others load nothing.
 * @param {Record<string, Tab>} tabs
 */
function createTabs(tabs) {
  const tabList = createElement("div", { role: "tablist" });
  const content = createElement("div", { role: "tabpanel" });
  const card = createBox("card stack", tabList, content);
  /** @param {string} selected */
  function selectTab(selected) {
    updateChildren(
      tabList,
      ...Object.keys(tabs).map((name) =>
        createButton(
          name,
          async () => {
            await selectTab(name);
            card.scrollIntoView({ block: "nearest" });
          },
          {
            role: "tab",
            "aria-selected": String(name === selected),
          },
        ),
      ),
    );
    sessionStorage.setItem("tab", selected);
    content.replaceChildren(tabs[selected].element);
    return tabs[selected].reload();
  }
  const names = Object.keys(tabs);
  selectTab(names.find((name) => name === sessionStorage.getItem("tab")) ?? names[0]);
  return card;
}
