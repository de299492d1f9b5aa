# `local start` failed after the first replica had been replaced

- **Found by** a model tester, in the code.
- **How it showed:** It took the start for the first one, and failed to create further workers.
- **Cause:** It read the directory `coordinator-1`, which the guide says to delete.
- **Fix:** It reads the first replica directory that exists.
- **Test:** `ReplicaIT#localStartRestartsAWorkerAfterTheFirstReplicaHasBeenReplaced`
