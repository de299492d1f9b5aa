# Slow cycles and growing memory in long runs

Three problems came from [the runs at scale](freeze-at-scale.md): a worker's memory grew with the length of a run, the debug cycle had
a p99 of 2,550 ms, and one pause per run on one machine spent 200 ms on its commits. The first is fixed. The causes of the others are
not established. Unless stated, figures are from eight cores of a 32-core virtual machine whose other cores and disk were busy.

## A worker's memory

What grew was the heap. Each channel's tail was one array that doubled until its attempt held 128 KiB. Every array lived long enough
to be promoted, so each doubling and each spill left garbage in the old generation. Tails are now made of pooled 256-byte pages, and
are spilled at 16 KiB while those of a worker exceed 1 MiB. The price is a copy for each pull and each spill.

The [one-machine command](../docs/reference/performance.md#one-machine) ran with 8 workers, 94 tasks each and 1,000 pauses, alternately.
"After" has all changes on this page and unrelated ones of the same hour.

| MiB, one value per run | Before | After |
| --- | --- | --- |
| One worker's heap after young collections, over the run | 14 rising to 45, 15 to 45, 15 to 41 | constant at 16, 15, 14; 22 when all tasks finish |
| Largest resident set after 200 s | 154, 152, 154 | 133, 134, 140 |
| Largest peak, which includes the end of all tasks | 176, 175, 194 | 170, 158, 154 |
| Full collections on all workers | 2, 0, 2 | 0, 0, 0 |
| Freeze in ms, p50 | 28, 31, 29 | 28, 30, 26 |
| The same, p99 | 207, 129, 51 | 279, 211, 41 |
| The same, maximum | 526, 487, 77 | 8,155, 499, 99 |

The split of the 8,155 ms pause was not kept. Other slow pauses on this machine spent up to 1.3 s on their commits.

A receiver with senders on 2,000 workers was imitated by a temporary patch that opened one connection per sender task, 1,940 in all.
Each variant ran once, and was measured 90 s after the cluster's start.

| MiB | Before | With pooled pages and at most 64 handshakes at a time |
| --- | --- | --- |
| Peak resident set | 175 | 160 |
| Resident `malloc` arenas | 38 | 29 |
| Heap after young collections, over 52 s | 27 to 30 | 26 to 27 |

The end of all 125 tasks of a worker then raised the largest peak to 174 and 176 MiB. The receiver's live heap is 25 MiB, and a full
collection of it takes 115 ms. It still promotes about 20 KiB per second, so it needs one about every quarter of an hour.

`HeapLimiter` used to allow 56 MiB of heap on top of whatever else was resident. It now lowers that limit to keep the sum at 180 MiB,
but never below 14 MiB above the live data. That change has a unit test and was not measured by itself.

## A coordinator's memory

With 2,000 simulated workers, `coordinator --pauses 100 --builds 5 --cycles 50 --consumer-restarts 10` ran three times on one cluster:
18 runs of 30,000 tasks in 400 s. The leader's peak was 975, 977 and 977 MiB after each round, with 129 MiB live at the end. Simulated
workers serve no downloads, so that part of the sequence that once reached 5.0 GiB is still not repeated.

## Slow cycles

`all-live` now lists its slowest cycles, and a worker logs the kernel function in which a task waits after 200 ms without stopping.
Three two-core machines with ten workers and 150 tasks each were imitated with `taskset`.

```sh
benchmarks/run all-live --scale 0.015 --pauses 80 --cycles 80 --idle-s 8 --zipf-exponent 2 --message-rate 6 --clock-tolerance-ms 0
```

**A false reproduction.** On the busy machine, similar runs had cycles of 2.0 to 2.5 s. In one run the commits were slow. In another, a
restart waited 0.6 s for the old sandbox's init process, which was in `synchronize_rcu_expedited` while releasing its mount namespace.
Disk and RCU grace periods are shared by the whole machine. On an idle one, no cycle was slow before or after the changes:

| Idle machine, alternating, ms | Before (85851f9) | After (6260411) |
| --- | --- | --- |
| Cycle, p50 | 104, 108, 101 | 96, 112, 109 |
| Cycle, maximum of 80 | 154, 174, 166 | 165, 200, 166 |
| Pause, p50 | 28, 28, 27 | 26, 29, 28 |
| The slowest task's confirmation, p50 | 10.6, 10.4, 10.3 | 10.2, 11.1, 10.9 |

Two suspects for the separate machines are removed, without proof that either was the cause:

- All 30,000 tasks send at one rate, so all tails doubled together, by calculation after about 1,025 s of execution. The cycles with
  the p99 of 2,550 ms followed ten idle minutes and 1,000 pauses, which is about that time. The first touch of a 2 MiB huge page took
  6.4 ms here. With ten times the message rate, however, the same doubling made one worker's young collections no longer than 3 ms.
- The first stop of a new attempt opens procfs files, and an `open` that grows the descriptor table waits for an RCU grace period. The
  table is now grown at start-up. A worker with 15 tasks had about 300 of 512 entries in use, so few workers can have been affected.

Holding a killed sandbox's mount namespace open would take the grace period out of a restart. It was not built, because the attempt's
directories could then be reused while they are still mounted.

## The pause with slow commits

**Wrong guess: a collection that touches new pages.** On an idle machine with 32 workers and 3,000 tasks, six runs each had one to three
pauses with 110 to 230 ms of commits, about 20 to 35 s after the cluster's start. No replica had a safepoint above 8 ms at those times.
`-Xms256m -XX:+AlwaysPreTouch` left the slowest at 195, 216 and 252 ms, against 168, 231 and 257. It cost 65 to 120 MiB and was not kept.

Across these separate clusters, the stalls fell on a grid of about 5.2 s, which suggests a periodic writeback below the one disk that
all three replicas share. The guest expires dirty pages after 600 s, so the host's page cache is the likely place. That is an
inference. With 450 tasks the stall did not occur, and a separate `fdatasync` probe saw none either; the probe has not run beside 3,000.

## The freeze at ten workers on two cores

Context switches show both cores busy for nearly all of the 16 ms from the directive to the last acknowledgement: roughly 3.5 ms on
the control threads, 3.5 sending signals, 1 in the tasks, 4.5 confirming and 3 reporting. Reads of procfs are 37% of the supervisor's
time. The first poll now reads each `stat` file twice instead of three times, which the table above shows to be within noise.

## A blocking read in the freezer

Reading a process's `wchan` blocks while that process is inside `exec`. With 20 `SCHED_IDLE` processes that call `exec` in a loop on a
saturated core, one read took 1.28 s, whereas `stat`, `status` and `children` never took over 1 ms. The freezer read it for every thread
in an uninterruptible wait, on the thread that confirms all of a worker's stops. It now reads it only for threads with children. A task
that has just been restarted is likely to be in `exec`, so this is a third suspect for the slow cycles, and equally unproven.
The log line for slow stops at first repeated that read on the same thread. It then read on a virtual thread, where each blocked read
held a carrier, so a few of them stalled every attempt of the worker. It now reads on one platform thread. `SlowStopTest` covers all
three by mounting a FIFO over the `wchan` of a process in an uninterruptible wait. Two attempts to block a real `exec` with a FUSE
server, in the flush of a close-on-exec file and in the writeback of a mapping, made tests that passed without the fixes: on Linux 7.3
both waits are outside the lock.

## At 2,000 workers again

Commit 0387160 on 200 two-core machines, with ten idle seconds instead of ten minutes, had a p50 of 82 ms and a p99 of 231 over 900
pauses, against 85 and 182 before. The first 100 had 112 and 366. A timeout that was set too short then ended the benchmark, so there
are no cycles, no split and no heartbeat check. The largest worker had peaked at 166 MiB, and at 172 after F1 to F3.

To look for a regression, two commits alternated on eight two-core machines with 80 workers, each time on a new cluster:
`all-live --scale 0.04 --pauses 200 --cycles 40 --interval-ms 50`. Every check passed.

| Milliseconds | 924921b | 9766b6a |
| --- | --- | --- |
| Freeze, p50 | 48, 48, 51 | 46, 48, 54 |
| Freeze, p99 of 200 | 176, 155, 135 | 92, 132, 112 |
| Freeze inside a cycle, maximum | 53, 62, 55 | 67, 70, 75 |
| Inspect, p50 | 12, 12, 11 | 15, 13, 14 |
| Cycle, p50 | 179, 184, 181 | 192, 181, 190 |
| Cycle, maximum | 254, 229, 283 | 286, 243, 275 |

At this size the p99 did not regress, and cycles are a few percent slower. That says nothing about 2,000 workers.
