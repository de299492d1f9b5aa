# Two tasks of a pool of depth 1 executed at once during a restart

- **Found by** a model tester.
- **How it showed:** The worker of one task stalled, that task was restarted, and the next task of the pool started while the old attempt still executed.
- **Cause:** The scheduler freed the slot when the attempt was superseded, before it was reaped.
- **Fix:** An unreaped attempt keeps its pool slot and its `-j` slot, and a step waits for that pool slot. Its declared memory is still freed at once.
- **Cost:** The slot stays unused until an unreachable worker is fenced.
- **Test:** `PoolDeadlockTest#supersededAttemptKeepsItsSlotUntilItIsReaped`
