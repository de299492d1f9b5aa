# The nodes' cost per task

## Problem

A task that runs `echo` cost the nodes about 16 ms of CPU time on one machine, eight times as much as a bare `sh`.

## One workspace

Workflow tasks created and deleted their own directories, while Ninja edges borrowed theirs from `ScratchDirectories`. `Workspace` now
owns the directories, the sandbox and the recorder of both. Its two subclasses only decide how inputs become files and how files become
outputs.

Running workflow tasks on the overlay of Ninja edges would remove that difference too, and was rejected. A worker without overlays
could run nothing, every task would pay for a mount, and `rename` of an input directory would fail with `EXDEV`.

## Queues for workflows

A commit costs the three coordinators about as much as a trivial task costs its worker, and each task had two. Workflows now use the
[queues of Ninja builds](ninja-latency.md), which share commits. The limit is a mean of 25 ms instead of a second, because a
workflow's durations vary more, and a task that is queued behind a long one waits for it.

The two changes together took a trivial task from 16 to 11 ms. They were not measured separately.

A queued attempt cannot move to another worker. With one mean for the whole run, a trivial task could therefore wait for hours behind a
long one. `ShortTasks` keeps a mean for each group of names, and queues nothing while a task of another group is assigned. Starting a
waiting attempt after a timeout was rejected: when a phase of short tasks is followed by one of long tasks, every worker would exceed its
slots. A task that is much longer than the rest of its own group still delays those behind it.

## Smaller changes

`benchmarks/overhead tasks 5000`, third round, on eight cores of a VM that ran nothing else. Each change was applied alone, and the
variants alternated three times. The host's speed drifted by 40%, so the figures are multiples of the bare `sh` that followed each round.

| Variant | Workers | Coordinators | Kept |
| --- | --- | --- | --- |
| Before | 5.9, 5.9, 5.0 | 1.6, 1.5, 1.2 | |
| The parents of outputs stay in the reused tree | 5.3, 4.8, 5.1 | 1.8, 1.5, 1.7 | Yes |
| Eight queued attempts per slot instead of two, with `ShortTasks` | 5.1, 5.1, 4.9 | 1.0, 1.0, 1.2 | Yes |
| Cancelling a stream's stall check, and no eager exception in a save | 5.9, 6.1, 6.2 | 1.9, 1.7, 1.8 | No |

The third run of the first change was disturbed by the host. The profile had promised 2% for the last one. All of them together, the
dropped one included, took the sum from 7.5 to 5.2 in the one run that reached that variant before its timeout.

Queued attempts take part in a freeze. Eleven pauses during 30,000 trivial tasks had medians of 30, 19 and 14 ms before, and 13 ms in that
one run with the longer queues.

## Sockets and specifications

The second 5,000 trivial tasks of a cluster, on eight cores of a VM whose other cores ran builds. Each row adds one change. The other load
fell toward the last row, so the ratio to the tasks' own CPU time is the fairer figure.

| Variant | Workers, ms per task | Over the tasks' time | Coordinators, ms per task |
| --- | --- | --- | --- |
| Before | 6.2, 6.8, 6.0 | 1.74, 1.70, 1.62 | 2.8, 2.5, 2.6 |
| `SocketPool` | 5.9, 5.6, 5.7 | 1.68, 1.62, 1.59 | 2.7, 2.8, 2.5 |
| `SpecificationBatcher` | 5.8, 5.3, 5.4 | 1.62, 1.49, 1.41 | 2.3, 2.0, 2.1 |
| One `getcontext` per signal mask, `Timeouts` for the setup, no repeated `stat` of an empty log | 5.3, 5.2, 5.0 | 1.61, 1.57, 1.55 | 2.2, 2.4, 2.1 |

The last row's gain is therefore not established. More than half of the coordinators' time was still JIT compilation.

A socket cannot be created on demand, since nothing tells the worker that a task is about to connect. `SocketPool` renames the file of an
earlier attempt's socket instead, and discards one with a connection in its backlog. The gain is largest on ext4 without a journal, which searches
past recently deleted inodes to allocate one.

Specifications inside assignments were rejected: the leader's control thread would build them, and a pause would wait behind them on the
control connection. One call for the attempts that are assigned together saves round trips without that.

## Batched saves

A prototype collected the bundles of up to 64 KiB that no task depends on for 20 ms, and saved them on one stream with one fsync at each end.
`benchmarks/overhead tasks 4000`, second round, alternated on six cores at load averages of 70 to 140, in ms per task:

| | Workers | All nodes |
| --- | --- | --- |
| Alone | 6.7, 6.7, 6.8 | 10.7, 10.7, 11.1 |
| Batched | 6.5, 6.1, 6.8 | 10.4, 9.8, 11.3 |

A bare `sh` took about 1.8 ms. The prototype was dropped: a second way to save, and 20 ms of latency, bought at most a tenth and in one run nothing.
Concurrent saves already share their fsyncs.

## A hop in a chain

A hop took two commits, one for the producer's success and one for the consumer's assignment, and the consumer then fetched its input on the next worker in rotation.
If no task is ready, the scheduler now proposes both records together, with the producer's worker. The applier already refused an assignment whose dependency had not succeeded, so no format changes.

Milliseconds per hop in a chain of 400 trivial tasks, after one of 700, on a default local cluster and four cores, without start-up caches, alternated:

| | Hop | Queue | Specification, input and sandbox | Command | Save |
| --- | --- | --- | --- | --- | --- |
| Before | 35.8, 31.0 | 13.0, 11.6 | 12.7, 11.6 | 4.1, 3.2 | 6.0, 4.5 |
| After | 30.4, 24.5 | 9.1, 7.6 | 11.9, 9.6 | 4.2, 3.2 | 5.2, 4.0 |

The other cores had a load average of 80 to 190, which about doubles these times, and the third pair did not finish in time.

The same code with and without this rule, on four cores of an idle VM with start-up caches, alternated. The figures are from the second round of `benchmarks/overhead chain 300` and `tasks 5000`, and include the start of the client.

| Milliseconds | Without | With |
| --- | --- | --- |
| Wall time per hop | 16.6, 15.5, 16.0 | 15.7, 13.8, 12.6 |
| Workers' CPU time per hop | 10.7, 9.8, 9.9 | 9.4, 8.3, 7.2 |
| Wall time per independent task | 2.72, 2.89, 2.86 | 3.27, 2.95, 2.72 |

Each run with the rule followed a nightly of 12 GB on that VM. Ray, measured earlier on another VM, took 1.44 ms per independent task, and 4.3 ms per hop as timed inside its tasks.
**Both targets are still missed**: about 2 times Ray where 1 is required, and about 3 times where 1.5 is.

An [early start](early-starts.md) for small outputs would also hide the save. It was rejected, because every task could then run on inputs that a crash takes back.
Small outputs inside the result's record would need no save and no fetch, but a cluster with one coordinator would then keep them on one machine.

## What remains

The workers' profile is flat. About a third is the sandbox, including a new parent thread for each task, and under a tenth each the control
thread and the data connections. Not built:

- Parent threads that are reused. Their private descriptor table is what kills a dead worker's tasks.
- Fetching the inputs of a task that is not queued before a slot is free. Queued attempts already prepare their files while they wait.

## What stands in the way

**Trivial tasks.** Ray spends 3.8 ms of CPU time on a task, everything included. `perf` on eight shared cores, in the second round of `benchmarks/overhead tasks 5000` at commit 69ac3ce9:

| CPU ms per task | |
| --- | --- |
| The workers | 4.0 |
| Of that, the sandbox's threads; saving on both workers | 1.2; 1.2 |
| The coordinators, two thirds of it JIT compilation | 2.3 |
| The client's `submit` and `wait` | 0.8 |
| The sandbox's PID 1; its namespaces and mounts before the `exec` | 0.8; 0.7 |
| A bare `sh`, with `xargs` | 1.2 |

The sandbox and the shell alone take about as much as Ray's whole task, and Ray neither isolates nor saves. Parity needs sandboxes that successive tasks share, and saves that need no stream for each task.

Each attempt read `/proc/vmstat` twice, for OOM kills and for the disk's writes, which was 4.7% of the workers' samples. Attempts now share those reads. **The gain is within the noise**: in three alternating
runs on an idle machine the workers took 5.8, 5.7 and 5.9 ms before, and 5.5, 6.4 and 6.8 ms after, the last while the host withheld CPU time. The next items are no larger: the contexts of `CallChain` 4%,
the lookups of hidden paths and toolchains about 5%, and restoring the scratch directory 2.5%.

**A hop.** 1.5 times Ray is 6.5 ms. Medians from timestamps in the workers, in the third chain of 400 on eight shared cores:

| Step | ms |
| --- | --- |
| Reporting, one commit, and the assignment | 2.2 |
| The call for the specification, with about a dozen handoffs between threads | 1.0 |
| The input and the socket | 0.6 |
| The sandbox | 1.8 |
| The command, and the check of its end | 1.1 |
| Hashing and storing the output | 0.5 |
| The replica, and both fsyncs | 1.1 |
| Sum | 8.4 |

These steps run one after the other, and none has 2 ms to give. The successor's specification and sandbox would have to be prepared during its producer's command, which needs an assignment that may be taken back.
