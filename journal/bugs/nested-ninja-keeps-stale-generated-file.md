# A nested Ninja kept a generated file that lacked an edit

- **Found by** a model tester. It remained of [plain-ninja-keeps-stale-nested-output](plain-ninja-keeps-stale-nested-output.md).
- **How it showed:** The input of a custom command in an `ExternalProject` was edited during the run. Every later nested `ninja` had no work to do.
- **Cause:** The outputs were dated before the edit, but for an edge with `restat` Ninja uses the time in its `.ninja_log`.
- **Fix:** If a task that writes such a log has read an edited file, `OutputTimes` moves the times in the log as it moves those of the files.
- **Test:** `NinjaNestedBuildsIT#nestedNinjaFollowsAnEditDuringTheRun`.
- **Cost:** The published log differs from the task's, so its edge runs again even if the edit is undone.
