// Shows how an attempt differs from the one before.
import { createBox, createNote, createSection } from "./dom.js";
import { createCode, createCodeBlock } from "./format.js";
import { createTable } from "./table.js";

/** @param {AttemptDiff} diff */
export function createDiffSection({
  base,
  other,
  differences,
  unknown_sections,
  compares_declared_inputs_only,
}) {
  return createSection(
    `From attempt ${base.attempt} to attempt ${other.attempt}`,
    differences.length === 0
      ? createNote("No difference in what was compared.")
      : createTable([], differences, (difference) => [
          createBox(
            "stack compact",
            createBox("", `${difference.section}: `, createCode(difference.name)),
            difference.base !== null && createCodeBlock(`- ${difference.base}`),
            difference.other !== null && createCodeBlock(`+ ${difference.other}`),
          ),
        ]),
    unknown_sections.length > 0 &&
      createNote(`Not recorded for both: ${unknown_sections.join(", ")}.`),
    compares_declared_inputs_only &&
      createNote(
        "Only declared inputs were compared: what either attempt has read is not recorded.",
      ),
  );
}
