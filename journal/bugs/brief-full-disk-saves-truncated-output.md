# A disk that filled between two checks went unnoticed

- **Found by:** A model tester.
- **Symptom:** A task filled the disk, ignored a failed write, freed the space and succeeded with a truncated output.
- **Cause:** The worker only sampled the free space. `fallocate` takes any amount at once, and a stalled worker samples nothing.
- **Fix:** A seccomp filter announces each `fallocate` of a task before it executes, and the machine's count of dirtied pages bounds what
  was written between two checks. See [the design](../brief-disk-shortages.md), which also has what remains as
  `foreign-allocation-hides-full-disk`.
- **Test:** `FullDiskIT#retriesASuccessThatIgnoredAShortageBetweenTwoChecks`, `#retriesASuccessThatIgnoredAFailedAllocation` and
  `#retriesASuccessThatFilledTheDiskWhileTheWorkerWasStalled`. The first used a tmpfs, whose `fallocate` is slow enough for a check to see
  it, so it often passed on the old code. It now uses ext4 and five tasks.
- **Cost:** A thread and a listener for every task. A task that installs its own seccomp listener runs twice. A `fallocate` that does not
  fit discards the attempt even if the program has a fallback.
