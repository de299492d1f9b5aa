# A cycle that does not fit blocks other runs (open)

- **Found by** a model tester.
- **How it shows:** A plain task of another run waits for the memory of the cycle's early members.
- **Cause:** `DeadlockResolver` restarts such a member only for an older cycle, or if it has a ready peer.
- **Left to try:** Restart it, and keep it from starting until its cycle fits. Without that second part it would be restarted for every later task.
- **Test:** `MemoryDeadlockTest#cycleThatDoesNotFitLeavesItsMemoryToAnotherRun`, expected to fail.
