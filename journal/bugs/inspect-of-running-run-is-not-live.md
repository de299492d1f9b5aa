# `inspect` in a running run claimed to be from a cut

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** `live: false` for a task that was pending and then succeeded in one epoch.
- **Cause:** `live` was derived from the worker's part, and such a task has none.
- **Fix:** Every answer from a run that is neither paused nor finished is live.
- **Test:** `InspectorTest#taskWithoutAWorkerIsLiveInARunningRun`
