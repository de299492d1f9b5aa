# Disk shortages between two checks

Open. A model tester showed a task that fills the disk with `posix_fallocate`, ignores a failed `write`, frees the space within microseconds and exits
with 0. Its truncated output is saved. `FullDiskIT#retriesASuccessThatIgnoredAShortageBetweenTwoChecks` shows it.

Only the writer learns of `ENOSPC`, and Linux keeps no low-water mark of a file system's free space. These options were rejected by reasoning; none was built.

- A higher threshold does not help, because `fallocate` takes any amount at once.
- Counting every late check as a possible shortage discards correct results on each small or busy disk, and still misses `fallocate`.
- A seccomp notification on `fallocate` would catch this task. It needs a thread and a listener for every task, and misses the same call in any
  process that is no task of this worker. It is the next thing to try.
- Seeing the result of each write needs ptrace of every call, or tracepoints, which need root.
- A quota or a file system for each attempt needs root too.
