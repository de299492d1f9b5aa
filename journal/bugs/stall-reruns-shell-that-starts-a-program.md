# A worker's stall reran a plain shell loop

- **Found by** `TruthfulFreezeIT#tasksOfAStalledWorkerAreMissingUntilItAnswers`, which failed once under load.
- **How it showed:** "sh may read a clock: the worker cannot find its script".
- **Cause:** After a stall, processes are inspected while they execute. One that had been listed as a shell had become `sleep`, or exited, by the time its arguments were read.
- **Fix:** A finding on an executing process counts only if the process still has the same program afterwards.
- **Test:** `RunningInspectionTest`
