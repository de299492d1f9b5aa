# A failed deletion of a sandbox was never retried

- **Found by:** A model tester, by reading the code.
- **Symptom:** After one error, the attempt's files stayed until the worker's next start.
- **Cause:** The error was only logged. For a failed attempt it also skipped the release of its Ninja layers.
- **Fix:** The layers are released first, and the deletion is retried at doubling intervals.
- **Test:** `ScratchDirectoriesTest#retriesAFailedDeletion`.
