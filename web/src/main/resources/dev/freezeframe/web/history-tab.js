// The run's epochs, newest first.
/** @import { RunSession } from "./run-session.js" */
import { createBox, createNote } from "./dom.js";
import { formatFurtherTasks } from "./epoch-text.js";
import { escapeControls, formatTime, formatWords } from "./format.js";
import { createTaskLink } from "./route.js";
import { createTable } from "./table.js";

/** @param {RunSession} session @returns {import("./run-view.js").Tab} */
export function createHistoryTab(session) {
  /** @type {HistoryEntry[]} */
  let entries = [];
  const panel = session.createPanel(async (signal) => {
    /** @type {{history: HistoryEntry[]}} */
    const { history } = await session.getResource(
      "history",
      { after_epoch: entries[0]?.epoch },
      signal,
    );
    entries = history.toReversed().concat(entries);
    return [
      createTable(
        ["Epoch", "Command", "Task", "User", "Time", "Reason"],
        entries,
        ({ epoch, command, task, further_task_count, user, time, reason }) => [
          String(epoch),
          formatWords(command),
          task !== null &&
            createBox(
              "",
              createTaskLink(session.run, task),
              formatFurtherTasks(further_task_count),
            ),
          user,
          formatTime(time),
          createNote(escapeControls(reason)),
        ],
      ),
    ];
  });
  return { element: panel.element, reload: () => panel.reloadNow() };
}
