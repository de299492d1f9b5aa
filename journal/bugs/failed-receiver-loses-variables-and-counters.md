# A failed receiver lost its variables and counters

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** `inspect` of the task that had failed the run showed no variables and no messages, as `complete`.
- **Cause:** The end of a run superseded its live attempts with the plan of a restart, which also takes their finished consumers. A failed one kept its phase but lost its endpoint state.
- **Fix:** From log format 3 on, the end of a run stops only live attempts (`SupersessionPlan.forEndOfRun`). Older records keep their effect.
- **Test:** `EndOfRunTest#failedReceiverKeepsItsStateUntilItsSenderIsRestarted`
