// Queue depths, and the messages in flight on one channel.
/** @import { RunSession } from "./run-session.js" */
import { createBox, createButton, createElement, createNote, createTable } from "./dom.js";
import { createCode, decodeBase64, escapeControls, formatCount, formatQuantity } from "./format.js";
import { createTaskLink } from "./route.js";

/** @typedef {{sender: string, receiver: string, after?: number}} MessageQuery */

const PAGE_SIZE = 50;
const MAX_PAYLOAD_PREVIEW_BYTES = 2048;

/** Counters of a running run come from every one of its workers. */
const RELOAD_INTERVAL_MS = 3000;

/** @param {RunSession} session @returns {import("./run-view.js").Tab} */
export function createChannelTab(session) {
  /** @type {MessageQuery | undefined} */
  let selection;
  const panel = session.createPanel(
    () => (selection ? loadMessages(selection) : loadChannels()),
    RELOAD_INTERVAL_MS,
  );

  /** @param {MessageQuery | undefined} messageQuery */
  function selectMessages(messageQuery) {
    selection = messageQuery;
    panel.reloadNow();
  }

  async function loadChannels() {
    /** @type {ChannelList} */
    const list = await session.getResource("channels");
    const channels = list.channels.toSorted(
      (first, second) => (second.in_flight ?? 0) - (first.in_flight ?? 0),
    );
    return [
      channels.length === 0
        ? createNote("This run has no channels.")
        : createTable(
            ["Sender", "Receiver", "Sent", "Received", "In flight", ""],
            channels,
            ({ sender, receiver, sent, received, in_flight }) => [
              createTaskLink(session.run, sender),
              createTaskLink(session.run, receiver),
              formatCount(sent),
              formatCount(received),
              createElement("b", {}, formatCount(in_flight)),
              createButton("Messages", () => selectMessages({ sender, receiver }), {
                disabled: !in_flight,
              }),
            ],
          ),
      describeCut(list),
    ];
  }

  /** @param {MessageQuery} query */
  async function loadMessages(query) {
    const backButton = createButton("All channels", () => selectMessages(undefined));
    /** @type {MessagePage | Error} */
    const page = await session
      .getResource("messages", { ...query, limit: PAGE_SIZE })
      .catch((error) => error);
    if (page instanceof Error) {
      return [createBox("row", backButton, createBox("error", escapeControls(page.message)))];
    }
    return [
      createBox(
        "row",
        backButton,
        createBox("grow", createCode(query.sender), " → ", createCode(query.receiver)),
        createButton(
          "Next",
          () => selectMessages({ ...query, after: page.next_after ?? undefined }),
          { disabled: page.next_after === null },
        ),
      ),
      createTable(
        ["Sequence", "Bytes", "Payload"],
        page.messages,
        ({ sequence, payload_base64 }) => {
          const payload = decodeBase64(payload_base64);
          return [
            formatCount(sequence),
            formatCount(payload.length),
            createCode(formatPayload(payload)),
          ];
        },
      ),
      describeCut(page),
    ];
  }

  return { element: panel.element, reload: () => panel.reloadNow() };
}

/** @param {CutDocument} cut */
function describeCut({ epoch, live, complete, unavailable }) {
  if (unavailable.length > 0) {
    const [{ task, worker }] = unavailable;
    return createBox(
      "error",
      escapeControls(
        `Incomplete: ${formatQuantity(unavailable.length, "task")} could not be read, starting with ${task} on ${worker}.`,
      ),
    );
  }
  return createNote(
    live
      ? "The run is executing, so these values are from different instants."
      : `${complete ? "Consistent" : "Incomplete"} cut of epoch ${epoch}.`,
  );
}

/**
 * Returns the beginning of `payload` as text if it is UTF-8, and else in hexadecimal.
 * @param {Uint8Array} payload
 */
function formatPayload(payload) {
  const preview = payload.subarray(0, MAX_PAYLOAD_PREVIEW_BYTES);
  const suffix = preview.length < payload.length ? " …" : "";
  try {
    return (
      new TextDecoder("utf-8", { fatal: true }).decode(preview, { stream: suffix !== "" }) + suffix
    );
  } catch {
    return `hex ${Array.from(preview, (byte) => byte.toString(16).padStart(2, "0")).join(" ")}${suffix}`;
  }
}
