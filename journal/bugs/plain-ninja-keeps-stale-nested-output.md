# Plain `ninja` kept a nested output that lacked an edit

- **Found by** a model tester.
- **How it showed:** A source of an `ExternalProject` was edited after the submission. Every later `ninja` succeeded with the old program, and so did `freezeframe ninja` after a `chmod` of that source.
- **Cause:** The outputs were newer than the edit, and only the next upload corrected that.
- **Fix:** If a task has written several files, outputs that are newer than the first edit during the run are dated just before it, in their order.
- **Test:** `NinjaNestedBuildsIT#localBuildFollowsAnEditDuringTheRun`.
- **Cost:** Such a publication reads the status of every submitted file.
