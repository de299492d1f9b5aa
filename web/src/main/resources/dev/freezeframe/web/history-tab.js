// The run's epochs, newest first.
/** @import { RunSession } from "./run-session.js" */
import { createNote, createTable } from "./dom.js";
import { escapeControls, formatWords } from "./format.js";
import { createTaskLink } from "./route.js";

const MAX_ENTRIES = 100;

/** @param {RunSession} session @returns {import("./run-view.js").Tab} */
export function createHistoryTab(session) {
  const panel = session.createPanel(async () => {
    const omittedCount = Math.max(0, session.status.epoch - MAX_ENTRIES);
    /** @type {{history: HistoryEntry[]}} */
    const { history } = await session.getResource("history", { after_epoch: omittedCount });
    return [
      createTable(
        ["Epoch", "Command", "Task", "User", "Time", "Reason"],
        history.toReversed(),
        ({ epoch, command, task, user, time, reason }) => [
          String(epoch),
          formatWords(command),
          task !== null && createTaskLink(session.run, task),
          user,
          new Date(time).toLocaleString(),
          createNote(escapeControls(reason)),
        ],
        omittedCount + history.length,
      ),
    ];
  });
  return { element: panel.element, reload: () => panel.reloadNow() };
}
