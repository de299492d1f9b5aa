# A refused `fallocate` reran every task of the worker

- **Found by:** A model tester.
- **Symptom:** `fallocate -l 1P`, which took no space, failed its task as a full disk and reran the tasks of another run.
- **Cause:** Every announced size beyond the free space counted as a shortage.
- **Fix:** A size beyond the whole disk is ignored.
- **Test:** `FullDiskIT#doesNotRetryAllocationsThatCauseNoShortage`.
