import { createBox, createElement, createSection, updateChildren } from "./dom.js";
import { createCodeBlock } from "./format.js";

/** The fields that say what a restart changes. */
export class RestartForm {
  rerunConsumers = createElement("input", { type: "checkbox" });
  #command = createElement("textarea", { rows: "4", spellcheck: "false" });
  #environment = createElement("textarea", {
    rows: "2",
    spellcheck: "false",
    placeholder: "NAME=value",
  });
  #inputs = createElement("textarea", {
    rows: "2",
    spellcheck: "false",
    placeholder: "A source, or another task's output",
  });
  #conflict = createBox("stack");
  element = createBox(
    "stack",
    createElement("label", {}, "Command", this.#command),
    this.#conflict,
    createElement("label", {}, "Environment variables to set, one per line", this.#environment),
    createElement("label", {}, "Inputs to add, one per line", this.#inputs),
    createElement(
      "label",
      {},
      this.rerunConsumers,
      " Rerun consumers even if their inputs are identical",
    ),
  );
  #currentCommand = "";
  #isCommandEdited = false;

  constructor() {
    this.#command.addEventListener("input", () => (this.#isCommandEdited = true));
  }

  /** Shows the task's command, unless the user has edited it. @param {string} command */
  setCurrentCommand(command) {
    // A textarea normalizes line endings.
    const normalized = command.replace(/\r\n?/g, "\n");
    if (!this.#isCommandEdited) {
      this.#command.value = command;
    } else if (normalized !== this.#currentCommand) {
      updateChildren(
        this.#conflict,
        createSection(
          "The command has changed meanwhile",
          createCodeBlock(command),
          createBox("error", "Restarting replaces this command with yours."),
        ),
      );
    }
    this.#currentCommand = normalized;
  }

  /** Returns the fields of the restart request. */
  getFields() {
    return {
      command: this.#command.value === this.#currentCommand ? undefined : this.#command.value,
      env: Object.fromEntries(splitLines(this.#environment.value).map(parseAssignment)),
      inputs: splitLines(this.#inputs.value).map((line) => line.trim()),
      rerun_consumers: this.rerunConsumers.checked,
    };
  }
}

/** Omits blank lines. @param {string} text */
function splitLines(text) {
  return text.split("\n").filter((line) => line.trim() !== "");
}

/** @param {string} line */
function parseAssignment(line) {
  const separatorIndex = line.indexOf("=");
  if (separatorIndex < 1) {
    throw new Error(`"${line}" is not of the form NAME=value`);
  }
  return [line.slice(0, separatorIndex).trim(), line.slice(separatorIndex + 1)];
}
