# Observing reads

Early cutoff, incremental builds and the cache all need what a task read, including the paths that it did not find: a new header
that shadows another changes no file that a depfile names.

## Options

`benchmarks/observers.c` implements three observers in C. Medians of 21, on 8 cores of a shared machine. The C column has three runs
and the C++ column one. A stop is the time from SIGSTOP until a process that keeps opening a file has stopped. The slow handler
takes 50 ms for each event, like a worker in a collection pause or without a CPU.

| Observer | Small C compile, ms | Events | C++ compile, ms | Stop, ms | Stop with the slow handler, ms |
| --- | --- | --- | --- | --- | --- |
| None | 32, 29, 28 | 0 | 407 | 0.05 | 0.06 |
| seccomp notification | 38, 39, 40 | 1,506 | 455 | 0.05 | 0.09 |
| fanotify notification | 25, 26, 35 | 116 | 421 | 0.05 | 0.05 |
| fanotify permission | 34, 34, 42 | 117 | 494 | 0.06 | 45 |

- fanotify notification costs nothing measurable, but reports no absent path, `stat` or followed link, and its mount marks need
  privileges. It cannot find a shadowing header, so it gives wrong results.
- Permission events would let the handler note a file's version before the read, but a stop then waits for the handler.
- FUSE was not built, because a stop would wait for its requests in the same way.
- The first release used depfiles. They miss absent paths, tools, and every read of a generator.

seccomp was chosen: it is the only complete one, and its wait is interruptible, so the freeze does not depend on the handler.
It adds about 10 ms to a small compile, which is a third of its time.

## What failed

- The interruptible wait lets a signal fail a `stat` with `EINTR`. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` is no remedy, since it
  applies only after the handler has received the call.
- Detection by gaps in the notification IDs had a unit test and a manual page, but no caller, so such an attempt kept its result.
  `ActionCacheIT` now runs a program with a 200 µs timer through a cluster.
- A gap shows only at the next call. `exit_group` is now reported so that there is one.
- Adding `SA_RESTART` to every program's SIGCHLD handler would hang one that needs the signal to end a `read`. Only shells and
  `ninja` get it now.
- Omitting all of `/dev` and `/run` also omitted an SDK in `/dev/shm` or on a disk at `/run/media`.
