# A disk that fills between two checks goes unnoticed

- **Found by:** A model tester.
- **Symptom:** A task filled the disk, ignored a failed write, freed the space and succeeded with a truncated output.
- **Cause:** The worker only sampled the free space. `fallocate` takes any amount at once, and a stalled worker samples nothing.
- **Fix:** Narrowed, and still open for `fallocate` in a workflow task without `cache`. The machine's count of dirtied pages bounds what was written between
  two checks, and the seccomp filter of Ninja edges and cached tasks announces each `fallocate`. A filter on all other tasks was built and undone.
  See [the design](../brief-disk-shortages.md).
- **Test:** `FullDiskIT#retriesAnObservedTaskThatIgnoredAShortageBetweenTwoChecks` and `#retriesASuccessThatFilledTheDiskWhileTheWorkerWasStalled`.
  `#retriesASuccessThatIgnoredAShortageBetweenTwoChecks` is expected to fail. It used a tmpfs, whose `fallocate` is slow enough for a check to see it,
  and now uses ext4 and five tasks.
- **Cost:** A `fallocate` of an observed task that exceeds the free space discards the worker's running attempts even if the program has a fallback.
  So do writes to another disk that exceed this one's free space while a check is late.
- **Left to try:** Nothing for a worker that is not root. For root, a kernel counter of `ENOSPC` results worked in an experiment, but also counts other file systems and `/dev/full`, so it was not adopted.
