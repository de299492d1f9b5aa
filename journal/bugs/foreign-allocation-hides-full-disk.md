# Another program's allocation hides a full disk

- **Found by:** The fixer of `brief-full-disk-saves-truncated-output`, of which it remains.
- **Symptom:** A task succeeds with a truncated output.
- **Cause:** Space is taken and freed between two checks in a way that the worker cannot count.
- **Fix:** Open. [The design](../brief-disk-shortages.md) lists the cases, what was built and what was rejected.
- **Test:** `FullDiskIT#retriesASuccessThatIgnoredAShortageFromAnotherProgram`, expected to fail.
- **Left to try:** Nothing for a worker that is not root. For root, a kernel counter of `ENOSPC` results worked in an experiment, but also counts other file systems and `/dev/full`, so it was not adopted.
