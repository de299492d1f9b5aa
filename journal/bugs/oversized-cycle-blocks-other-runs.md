# A cycle that does not fit blocks other runs

- **Found by** a model tester.
- **How it showed:** A plain task of another run waited for the memory of the cycle's early members.
- **Cause:** `DeadlockResolver` restarted such a member only for an older cycle, or if it had a ready peer.
- **Fix:** A member of a cycle that does not fit even alone is restarted for any task that then fits. `OversizedCycles` starts the ready tasks of that cycle only
  together, so the member is not restarted again for every later task. The restriction expires, because a member with a `timeout` may end by itself and let the cycle finish.
- **First attempt:** While the restarted member was being reaped it was not ready, so the late member took the freed memory alone. No member starts in that interval now.
- **Cost:** One rerun of each member in the way, and again after 10, 20, 40 minutes and so on while other tasks keep needing the memory.
- **Tests:** `MemoryDeadlockTest#cycleThatDoesNotFitLeavesItsMemoryToAnotherRun` and `#restartedMemberOfAnOversizedCycleStartsAloneAgainAfterADelay`.
