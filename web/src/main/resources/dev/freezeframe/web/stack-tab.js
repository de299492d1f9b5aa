// The distinct stacks of all frozen tasks, the rarest first.
/** @import { RunSession } from "./run-session.js" */
import { createCommandButton } from "./commands.js";
import { createBox, createNote, createSection, updateChildren } from "./dom.js";
import { createCodeBlock, escapeControls, formatCount, formatQuantity } from "./format.js";
import { createTaskLink } from "./route.js";
import { createTable } from "./table.js";

const MAX_LINK_COUNT = 4;

/** @param {RunSession} session @returns {import("./run-view.js").Tab} */
export function createStackTab(session) {
  const commands = createBox("row");
  const content = createBox("stack");

  async function readStacks() {
    /** @type {MergedBacktrace} */
    const merged = await session.getResource("merged-backtrace", {});
    if (merged.epoch === session.status.epoch) {
      updateChildren(content, ...describeStacks(session.run, merged));
    }
  }

  session.addListener((change) => {
    if (change === "transition") {
      content.replaceChildren();
    }
    updateChildren(
      commands,
      createCommandButton(session, "Read all stacks", {
        execute: readStacks,
        enabled: session.status.task_counts.frozen > 0,
      }),
    );
  });
  return { element: createBox("stack", commands, content), reload: () => {} };
}

/** @param {string} run @param {MergedBacktrace} merged */
function describeStacks(run, { task_count, stacks, unread }) {
  return [
    createNote(
      `${formatQuantity(stacks.length, "distinct stack")} in ${formatQuantity(task_count, "live task")}, the rarest first.`,
    ),
    createTable([], [...stacks].reverse(), ({ functions, programs, thread_counts }) => {
      const tasks = Object.keys(thread_counts);
      return [
        createBox(
          "stack compact",
          createBox(
            "row",
            ...tasks.slice(0, MAX_LINK_COUNT).map((task) => createTaskLink(run, task)),
            tasks.length > MAX_LINK_COUNT &&
              `and ${formatCount(tasks.length - MAX_LINK_COUNT)} more`,
            createNote(escapeControls(programs.slice(0, MAX_LINK_COUNT).join(", "))),
          ),
          createCodeBlock([...functions].reverse().join("\n")),
        ),
      ];
    }),
    unread.length > 0 &&
      createSection(
        "Not read",
        createTable([], unread, ({ task, error }) => [
          createTaskLink(run, task),
          createNote(escapeControls(error)),
        ]),
      ),
  ];
}
