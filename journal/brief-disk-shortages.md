# Disk shortages between two checks

A model tester showed a task that fills the disk with `posix_fallocate`, ignores a failed `write`, frees the space within microseconds and exits
with 0. Its truncated output was saved. Only the writer learns of `ENOSPC`, and Linux keeps no low-water mark of a file system's free space.

The worker now bounds how much can have been taken since its last check, from two sources that do not depend on when it checks:

| Source | Covers |
| --- | --- |
| A seccomp notification before each `fallocate` of a Ninja edge or cached task, which has a filter anyway | The one call that takes any amount at once |
| `nr_dirtied` in `/proc/vmstat` | Buffered writes of all processes, however late the check is. It includes other disks, which errs toward a rerun. |

A shortage still goes unnoticed if it begins and ends between two checks, the command ignores the error, and the space was taken by:

- `fallocate` in a process without this worker's filter: a workflow task without `cache`, another program, a task of another worker on the same
  file system, a command of `exec`, 32-bit code, io_uring, a task that runs unobserved, or any task of a worker without namespaces;
- a `fallocate` of more than the whole disk, which is ignored, or concurrent calls of which each fits alone, which only speed up the checks;
- direct I/O, writes to a data directory on tmpfs, or the creation of empty files, while a check is late; or
- a quota, which the free space does not show.

A filter for `fallocate` alone on every task was built, passed the tester's case, and was undone, because another tester showed that it changes results:

- A signal without `SA_RESTART` fails a call that waits for the listener with `EINTR`, which ext4 never returns. Only the ID of a later call reveals that, so
  detecting it needs a notification for each exit as well.
- The kernel refuses `SECCOMP_MODE_STRICT`, and a second listener, under any filter.
- `fallocate -l 1P`, which the kernel refused at once, discarded every attempt of the worker. Such sizes are now ignored.

A counter of failed writes would make a filter unnecessary. On ext4 (Linux 7.3, a loop device of 200 MiB), every file in `/sys/fs/ext4`, `/proc/fs/ext4` and `/proc/fs/jbd2` was
compared before and after a `fallocate`, a failed `write` and the deletion. Only `sra_exceeded_retry_limit` counts such failures, and only some. It rose in 12 of 20 combinations:
never if `fallocate` had left no block, as in the tester's case, and never for writes of 100 bytes. So it was not used.

A `perf_event_open` counter on the tracepoint `raw_syscalls:sys_exit`, with the filter `ret == -28` and inherited by children, was tried in a C program. As root it counted the tester's
case, and nothing for a clean command. It was not built into the worker. The kernel refused it to `nobody`, also in a user namespace, at the default `perf_event_paranoid` of 2, and the
systemd unit's worker is such a user. It also counted a write to `/dev/full`, and names no file system, so a test of error handling would never keep its result.

These options were rejected by reasoning, and not built:

- A higher threshold does not help, because `fallocate` takes any amount at once.
- Counting every late check as a possible shortage discards correct results on each small or busy disk.
- A check before each call that frees space needs notifications for `close`, `munmap`, `rename` and every exit. Each could then fail with `EINTR`,
  and other programs free space too.
- inotify and unprivileged fanotify report a change after it has happened, and report no failed call.
- Seeing the result of each write needs ptrace of every call, and then no task could trace its own processes.
- A quota or a file system for each attempt needs root too.
- Failing `fallocate` with `EOPNOTSUPP`, so that glibc writes the blocks and `nr_dirtied` counts them, needs a filter on every task again, and breaks the `fallocate` command.
- `RLIMIT_FSIZE` limits one file of one task, and kills a program that creates a large sparse file.

## Reserving space instead of sampling

The proposal was that an attempt writes only to space that is reserved for it. It was tried by hand on Linux 7.3, with ext4 on loop devices. The
program took all free space with `posix_fallocate`, ignored a write of 4 MiB, and freed the space again.

| Reservation | Another program fills the disk | The task fills its own space | Needs |
| --- | --- | --- | --- |
| A project quota | Not tried: the mount failed, since this kernel has no quota format | | Root, and a dedicated file system, because a quota limits and reserves nothing |
| A preallocated image for each attempt | The output is complete | **The output is empty, and no trace remains** | Root: `nobody` was refused the loop device, also in a user namespace |
| A sparse image that is larger than the disk | The write succeeds, and a later `syncfs` still reports the error | An allocation of three times the disk takes no space | Root, likewise |

**Wrong guess:** that a reservation closes both known issues. It only moves the edge at which a write fails unseen, and moves it closer: each task
would need a size, which no Ninja edge declares. Allocating, formatting, mounting and unmounting an image of 1 GiB took 38 to 48 ms with the four
commands, of which 13 to 20 ms is the start of four programs (5 trials, load average 66 on 32 cores). A trivial task takes about 5 ms of the worker's CPU time.

The sparse image is the better idea, because it turns a failed write into a failed write-back, which the worker already detects. One image for each
worker would avoid the cost for each attempt. It was not built: the systemd unit's worker is not root, every byte would pass a second file system,
and one shortage would damage the files of all attempts in the image.

No further fix is known for a worker that is not root.
