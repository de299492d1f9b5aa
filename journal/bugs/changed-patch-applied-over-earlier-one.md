# A changed patch is applied over its earlier version

- **Found by** the model that fixed [vendored-patch-repeated-after-undeclared-change](vendored-patch-repeated-after-undeclared-change.md), as what that fix leaves.
- **How it shows:** An undeclared script that inserted `first-` now inserts `second-`. The source gets both, and the build succeeds. `ninja` does the same if the script is declared.
- **Cause:** The second change duplicates no text. Its calls and its effect are those of a generator that adds an entry to a list, or of `patch -N` with one more patch.
  Likewise a patch that inserts only digits or one character looks like a counter, and one that appends to a file of its own looks like a log. One that changes its edge's declared output looks like a generator.
- **Failed attempts:** The reversions of that bug.
- **Rejected, not built:** Refusing every insertion would fail those generators after each change of their input. Only another execution on the new result tells whether a command is idempotent,
  and that repeats its effects outside the build.
- **Test:** `NinjaSourceEditsIT#changedPatchIsNotAppliedOverItsEarlierVersion`.
- **Closed** by [local edges](../ninja-local-edges.md).
