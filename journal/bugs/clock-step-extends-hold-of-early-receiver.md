# A clock step extended the hold of an early receiver

- **Found by** the simulator (seed 12025 at db2e6a04). A regression of [restart-expires-timeout-of-rerun-receiver](restart-expires-timeout-of-rerun-receiver.md).
- **How it showed:** After a rerun, the first polls of a cycle were held for days.
- **Cause:** A new leader cannot always detect a step of the wall clock. The step counted as the execution time of a dependency, and so as the length of the hold.
- **Fix:** A finished attempt counts with at most 5 s more than its worker has measured. No receiver is early while the clock is behind a recorded time.
- **Test:** That seed passes at that commit with the fix. There is no scenario: one that restarted all coordinators during the dependency passed without the fix too.
