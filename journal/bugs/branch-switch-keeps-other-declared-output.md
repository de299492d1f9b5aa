# A declared output of another branch has to be deleted

- **Found by** a model tester, in the first fix of [declared-output-edit-overwritten](declared-output-edit-overwritten.md).
- **How it showed:** Another build directory had built another branch. After the switch back, the build failed once and then used that branch's file.
- **Cause:** The inputs have their recorded content. Whether `ninja` would run the edge depends on whether a `restat` edge rewrites its output, or on a time in a log that was never written.
- **Narrowed:** If any source upstream is newer than the edge's record, every build now fails and names the file until it is deleted. No wrong artifact remains, but a valid build is refused.
- **Not undone:** Replacing the file would silently lose an edit, which is worse.
- **Tests:** `NinjaSourceEditsIT#declaredOutputThatMayBeOfAnotherBranchIsNeverUsed`, and `#declaredOutputOfAnotherBranchIsGeneratedAgain`.
- **Closed** by [local edges](../ninja-local-edges.md).
