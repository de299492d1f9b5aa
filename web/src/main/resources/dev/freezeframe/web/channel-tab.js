// Queue depths, and the messages in flight on one channel.
/** @import { RunSession } from "./run-session.js" */
import { createBox, createButton, createElement, createNote } from "./dom.js";
import {
  createCode,
  createErrorText,
  decodeBase64,
  escapeControls,
  formatCount,
  formatQuantity,
} from "./format.js";
import { createTaskLink } from "./route.js";
import { createTable, RemoteTable } from "./table.js";

/** @typedef {{sender: string, receiver: string}} ChannelEnds */

const MAX_PAYLOAD_PREVIEW_BYTES = 2048;

/** Counters of a running run come from every one of its workers. */
const RELOAD_INTERVAL_MS = 3000;

/** @param {RunSession} session @returns {import("./run-view.js").Tab} */
export function createChannelTab(session) {
  /** @type {ChannelEnds | undefined} */
  let selection;
  const options = { minIntervalMs: RELOAD_INTERVAL_MS };
  // The list is a panel of its own, so that it keeps its page while messages are shown.
  const channelPanel = session.createPanel(loadChannels, options);
  const messagePanel = session.createPanel(
    async (signal) => (selection ? loadMessageView(selection, signal) : []),
    options,
  );
  const messageTable = new RemoteTable(() => messagePanel.reloadNow());
  const element = createBox("stack", channelPanel.element);

  /** @param {ChannelEnds} ends */
  function showMessages(ends) {
    selection = ends;
    messagePanel.element.replaceChildren(createNote("Loading the messages…"));
    element.replaceChildren(messagePanel.element);
    messageTable.showPage(0);
  }

  function showChannels() {
    selection = undefined;
    element.replaceChildren(channelPanel.element);
    channelPanel.reloadNow();
  }

  /** @param {AbortSignal} signal */
  async function loadChannels(signal) {
    /** @type {ChannelList} */
    const list = await session.getResource("channels", {}, signal);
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
              createButton("Messages", () => showMessages({ sender, receiver }), {
                disabled: !in_flight,
              }),
            ],
          ),
      describeCut(list),
    ];
  }

  /** @param {ChannelEnds} ends @param {AbortSignal} signal @returns {Promise<import("./dom.js").Child[]>} */
  async function loadMessageView(ends, signal) {
    /** @type {CutDocument | undefined} */
    let cut;
    const table = await messageTable
      .loadTable(["Sequence", "Bytes", "Payload"], async (range) => {
        const page = await loadMessages(session, ends, range, signal);
        cut = page;
        return { rows: page.messages.map(createMessageCells), total: page.total };
      })
      .catch(createErrorText);
    return [
      createBox(
        "row",
        createButton("All channels", showChannels),
        createBox("grow", createCode(ends.sender), " → ", createCode(ends.receiver)),
      ),
      table ?? (cut?.unavailable.length === 0 && createNote("No messages are in flight.")),
      cut && describeCut(cut),
    ];
  }

  return { element, reload: () => (selection ? messagePanel : channelPanel).reloadNow() };
}

/**
 * @param {RunSession} session
 * @param {ChannelEnds} ends
 * @param {import("./table.js").Range} range counted from the oldest message in flight
 * @param {AbortSignal} signal
 * @returns {Promise<MessagePage & {total: number}>}
 */
async function loadMessages(session, ends, { offset, limit }, signal) {
  /** @type {ChannelList} */
  const { channels } = await session.getResource("channels", { task: ends.sender }, signal);
  const channel = channels.find(
    ({ sender, receiver }) => sender === ends.sender && receiver === ends.receiver,
  );
  const messages = [];
  /** @type {number | null} */
  let after = (channel?.received ?? 0) + offset;
  /** @type {MessagePage} */
  let page;
  // The server also limits the bytes of a reply.
  do {
    page = await session.getResource(
      "messages",
      { ...ends, after, limit: limit - messages.length },
      signal,
    );
    messages.push(...page.messages);
    after = page.next_after;
  } while (after !== null && page.messages.length > 0 && messages.length < limit);
  return { ...page, messages, total: channel?.in_flight ?? offset + messages.length };
}

/** @param {MessagePage["messages"][number]} message */
function createMessageCells({ sequence, payload_base64 }) {
  const payload = decodeBase64(payload_base64);
  return [
    formatCount(sequence),
    formatCount(payload.length),
    createBox("payload", createCode(formatPayload(payload))),
  ];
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
