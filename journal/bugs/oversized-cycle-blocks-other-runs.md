# A cycle that does not fit blocks other runs (open)

- **Found by** a model tester.
- **How it shows:** A plain task of another run waits for the memory of the cycle's early members.
- **Cause:** `DeadlockResolver` restarts such a member only for an older cycle, or if it has a ready peer.
- **Tried and undone:** Restarting such a member, and starting the ready tasks of its cycle only together for the next 10 minutes. That passed this test, but
  [deadlocked a run that would have finished](other-run-blocks-cycle-that-would-finish.md), which is worse than a wait that names its cause.
- **Left to try:** Restoring the order in which the members had started, and alternating between the cycle and other runs.
- **Test:** `MemoryDeadlockTest#cycleThatDoesNotFitLeavesItsMemoryToAnotherRun`, expected to fail.
