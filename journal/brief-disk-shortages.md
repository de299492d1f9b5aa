# Disk shortages between two checks

A model tester showed a task that fills the disk with `posix_fallocate`, ignores a failed `write`, frees the space within microseconds and exits
with 0. Its truncated output was saved. Only the writer learns of `ENOSPC`, and Linux keeps no low-water mark of a file system's free space.

The worker now bounds how much can have been taken since its last check, from two sources that do not depend on when it checks:

| Source | Covers |
| --- | --- |
| A seccomp notification before each `fallocate` of a task | The one call that takes any amount at once |
| `nr_dirtied` in `/proc/vmstat` | Buffered writes of all processes, however late the check is. It includes other disks, which errs toward a rerun. |

A shortage still goes unnoticed if it begins and ends between two checks, the command ignores the error, and the space was taken by:

- `fallocate` in a process without this worker's filter: another program, a task of another worker on the same file system, a command of `exec`,
  32-bit code, io_uring, a task that runs unobserved after a filter has failed one of its calls, or any task of an unprivileged worker without namespaces;
- direct I/O, writes to a data directory on tmpfs, or the creation of empty files, while a check is late; or
- a quota, which the free space does not show.

These options were rejected by reasoning, and not built:

- A higher threshold does not help, because `fallocate` takes any amount at once.
- Counting every late check as a possible shortage discards correct results on each small or busy disk.
- A check before each call that frees space needs notifications for `close`, `munmap`, `rename` and every exit. Each could then fail with `EINTR`,
  and other programs free space too.
- inotify and unprivileged fanotify report a change after it has happened, and report no failed call.
- Seeing the result of each write needs ptrace of every call, or tracepoints, which need root.
- A quota or a file system for each attempt needs root too.
