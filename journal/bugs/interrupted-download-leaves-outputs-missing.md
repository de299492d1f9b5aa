# An interrupted download left outputs missing

- **Found by:** a model tester.
- **How it showed:** The documents admitted that a download which ended between its renames left neither the old nor the new outputs.
- **Cause:** The renames were neither undone nor recorded.
- **Fix:** A failure undoes them, SIGINT and SIGTERM wait for them, and after SIGKILL the next download into the directory first finishes
  them from `PendingPublication`.
- **Test:** `OutputDirectoryTest#nextDownloadFinishesAKilledPublication`, `#failureWhilePublishingRestoresTheOldOutputs`. The second
  replaces `#failureWhilePublishingLeavesNoOldOutput`, which required the old outputs to be gone.
- **Cost and limits:** Several paths cannot change atomically, so outputs are missing between a SIGKILL and the next download.
