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
  applies only after the handler has received the call. It is used all the same, for [a race that leaves no gap](bugs/answered-call-fails-with-eintr.md),
  so a stop does wait for the handler of one call.
- Detection by gaps in the notification IDs had a unit test and a manual page, but no caller, so such an attempt kept its result.
  `ActionCacheIT` now runs a program with a 200 µs timer through a cluster.
- A gap shows only at the next call. `exit_group` is now reported so that there is one.
- Adding `SA_RESTART` to every program's SIGCHLD handler would hang one that needs the signal to end a `read`. Only shells and
  `ninja` get it now.
- Omitting all of `/dev` and `/run` also omitted an SDK in `/dev/shm` or on a disk at `/run/media`.

## The cost of a call

A picolibc compile makes about 850 observed calls, over half of them for absent headers. To find the roofline, a C program ran 700 of
those compiles on eight threads and cores of a shared VM, each thread with a handler of its own. One run each:

| Handler | System CPU time, s | All CPU time, s |
| --- | --- | --- |
| No filter | 12.1 | 37.6 |
| Receives and replies | 33.7 | 62.9 |
| The same with `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`, which workers already used | 19.5 | 44.9 |
| Also reads the path, with the worker's scheduling policies | 19.3 | 43.5 |
| Also polls, reads `cwd` and calls `stat` | 22.8 | 47.2 |

A round trip thus costs about 10 µs, and **a handler that does nothing already takes such a build to about 1.2 times its CPU time**, which is
all that the target allows. The worker's handler took about 30 µs by itself, and resolving the paths after the exit another 12.

Clean picolibc builds on eight cores of a VM whose other cores ran further builds. Their load changed between the variants, so the figures are
the workers' CPU time over that of the tasks. Each row adds one change:

| Variant | Three runs | Kept |
| --- | --- | --- |
| Before | 1.11, 1.11, 1.16 | |
| No `ppoll` from Linux 6.11 on, `WorkingDirectoryCache`, `RootPaths`, a downcall without `errno`, fewer lambdas and regular expressions | 0.91, 0.93, 0.87 | Yes |
| `LayerIndex`, `lstat` without exceptions, and one table entry for each path | 0.75, 0.82, 0.75 | Yes |
| The changes for [trivial tasks](task-overhead.md#sockets-and-specifications) | 0.77, 0.75, 0.76 | For those |
| Eight queued edges per slot instead of two; the coordinators gained nothing either | 0.74, 0.78, 0.84 | No |

Half of the handler's time is now in the kernel. Its Java code costs several times what a microbenchmark predicts, presumably because each call
follows a context switch.

With all changes, that VM took 27.5, 26.5 and 27.2 s, against 10.6, 10.0 and 9.0 s for `ninja`. **No quiet machine was available for
`benchmarks/ninja`.** At load averages of 37 to 68, with up to 30% of the time stolen by the host, its ratios were 3.29, 2.93 and 3.12 before and
4.57, 2.46 and 2.80 after, with identical files. LAPACK had 2.40 in one run, during which the load average rose from 25 to 93.

Pauses during picolibc's build on that machine, with only the observer changed. The last two pairs ran at the same time, on four cores each:

| Freeze, ms | Medians of 10 or 11 | Their maxima | Medians of 20 | Their maxima |
| --- | --- | --- | --- | --- |
| Before | 50, 58, 42 | 112, 326, 89 | 26, 31 | 57, 53 |
| After | 57, 64, 75 | 241, 113, 97 | 28, 35 | 58, 51 |

The maxima show no trend, but the median is higher in all five pairs. The cause was not found.

JVM options gained nothing worth a change:

- C2 in the workers raised their CPU time from 117 to 228 s, in one run of the old code.
- The coordinators took 0.23 to 0.24 of the tasks' time, about half of it for compilation. They took 0.30 to 0.31 without the replay of their
  training, 0.21 to 0.22 with ten times the thresholds of C2, and 0.21 with C1 only, which left the cores idle for longer.

Not built:

- Letting `newfstatat` with `AT_EMPTY_PATH` pass the filter. That is how glibc 2.36 implements `fstat`, but the flag also permits a path,
  which the filter cannot read.
- Sharing resolved paths and host statuses between tasks. The profile promises 2% of the build, and a mistake would be a wrong reuse.
- An eBPF observer, which needs no round trip but needs root. It would save at most a seventh of picolibc's build.

What remains is spread out: the nodes' JIT compilation, the sandbox, copies of the source tree, saves, Raft and the client each take 4 to 13%.

## The calls of one compile

`strace -f -e trace=%file,getdents64` on picolibc's `a64l.c`, which has 15 include directories, with glibc 2.36:

| Calls | Count |
| --- | --- |
| Lookups of absent paths, 284 of them distinct | 330 |
| `readlink` of a path that is no link | 83 |
| Successful `openat` | 57 |
| `newfstatat` with `AT_EMPTY_PATH` | 56 |
| All others | 65 |

- Exempting `fstat` would remove under a tenth of this compile's round trips, even if it were safe.
- An observer without absent paths, such as fanotify, would have to depend on the listings of the 38 directories in which those lookups
  failed. One is Meson's object directory `newlib/libc.a.p`, with 950 entries after the build, and nine are source directories. Any file added to
  one of those nine would invalidate every compile that searches it, so such a restart would execute more commands than `ninja`. The rule
  would have to be narrowed to the names that can shadow a header, and would then still need an answer for `__has_include`. It was not built.
