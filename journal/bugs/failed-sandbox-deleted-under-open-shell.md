# A failed task's sandbox was deleted under an open shell

- **Found by:** A model tester.
- **Symptom:** Twenty failures of another run on the same worker deleted the files that an engineer had in an `exec` shell.
- **Cause:** `FailedSandboxes` evicted by last use, and an open session counted as one use at its start.
- **Fix:** Each `exec` session holds the sandbox, and neither the count, the size, the age nor a full disk evicts a held one.
- **Test:** `FailedSandboxesTest#noLimitEvictsASandboxUntilItsShellHasEnded`.
- **Cost:** Up to 32 sandboxes per worker can exceed the limits, for the 12 hours that a session may last.
