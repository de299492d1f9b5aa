# An unreadable output refused the next build

- **Found by** a model, while fixing the worker's handling of such files.
- **How it showed:** After a task had left a file of mode 000, a client that is not root failed with "cannot upload".
- **Cause:** The scan reads every file.
- **Fix:** `RestrictedOutputs` records such outputs, and lets their owner read them during a scan or a publication. A file that the user has made unreadable is still refused.
- **Tests:** `NinjaFilesIT#ordinaryUserCanBuildAgainAfterAnUnreadableOutput` and `#ordinaryUserCanChangeUnreadableOutputsInLaterTasksAndBuilds`.
- **Limit:** A client that is killed in that time leaves them readable for their owner.
