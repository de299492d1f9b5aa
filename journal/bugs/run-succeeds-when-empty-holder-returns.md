# A run succeeded when the holders of a lost output returned empty

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The run succeeded at the join of a worker with an empty disk, and the download failed.
- **Cause:** `finishIfDone` looked only at the worker's fenced flag, not at its incarnation.
- **Fix:** A holder counts only while its incarnation is live. Repair records the copies that survived a restart.
- **Test:** `EndOfRunTest#runDoesNotSucceedWhileEveryHolderOfAFinalOutputHasRestarted`
