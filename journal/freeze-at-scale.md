# From seconds to 182 ms on separate machines

All runs are `all-live` with 15 tasks per worker and the signal freezer, on shared virtual machines with a tunnelled network. Each
ran once, and most steps changed several things, so no change was timed by itself. Times are in milliseconds.

| Step | Workers | Per core | Pauses | p50 | p99 | First pause |
| --- | --- | --- | --- | --- | --- | --- |
| Baseline | 200 | 10 | 100 | 1,101 | 6,632 | over 10,000 |
| Stops that do not starve, later cut backups, ahead-of-time caches, half the density | 100 | 5 | 100 | 126 | 497 | 762 |
| Workers on C1 only, relays | 2,000 | 5 | 200 | 164 | 589 | 1,459 |
| Thread priorities, tasks spread over machines, a warmed-up leader | 2,000 | 5 | 1,000 | 108 | 234 | 303 |
| Later data path, after three leader kills | 2,000 | 5 | 1,000 | 112 | 227 | |
| [Relay groups per machine, no full collections](freeze-latency.md), on other VMs (47bec97) | 2,000 | 5 | 1,000 | 85 | 182 | 251 |

## Idle priority starved the stop

The split of the baseline's freeze put 90% in confirmation. On a stuck machine, 100 tasks were runnable with SIGSTOP pending. A
process must run to stop, tasks run at `SCHED_IDLE`, and ten cold JVMs polling for their stop used the whole core. Workers that had
finished then began their cut backups, 200 ms later, and took what was left.

Now a process that is found waiting for a CPU is raised to normal priority until the thaw. A poll round ends after two such processes,
which also helps a worker that may not raise priorities. Backups start after a second, and confirmed stops are verified once a second
instead of four times. The price is a longer window in which a dead worker's part of the cut is unavailable, or a foreign SIGCONT
goes unnoticed.

Real-time priority would stop a task sooner. It was not tried: a task inside one long `write` would then lock the worker out.

## The hottest receiver set the latency

At 2,000 workers, one worker was the slowest in 90 of 200 freezes. It ran the hottest receiver, and its machine had 7,300 sockets.
The next four receivers shared one machine, because the scheduler went through workers in the order in which they joined. With the
control and supervisor threads at nice -10, and machines interleaved, the most frequent straggler was the slowest in 24 of 1,000.

## Relays

A run on 256 workers or more is paused through relays, in groups of 16. Flat broadcast remains for smaller runs, and as the
retransmission to late workers. With simulated workers on one machine relays gain nothing. With 2,000 workers on 200 machines, 60
pauses each gave a median of 82 ms through relays and 173 ms flat. A stopped relay did not measurably delay the other workers.

## Wrong guess: the clocks agree

The heartbeat check failed on the baseline and on the fourth row, and the third row's run ended before its check. Every violation that
was printed lay just outside the clock tolerance, before a resume. Measured against the client, the workers' clocks were up to 101 ms
behind. One synchronization was enough for the second row, so it was assumed to last. It did not: half an hour after one they were
up to 71 ms behind, and the one clock that was watched drifted by 1.5 ms per minute. With clocks corrected every five seconds and the
same 10 ms tolerance, the fifth row passed.

## What remains

The probe needs 20 / 49 ms on the same machines when they are idle (27 / 81 with a fan-out of 13 instead of 200), so 182 ms is 3.7 times
the roofline. The two commits take 9 ms and the client 9. The rest is ten workers on two cores stopping 150 tasks at once. With the same
density, 100 workers already need 120 ms at p99, so the density matters more than the worker count.

The 100 debug cycles of the last row had a p99 of 2,550 ms, against 580 ms in the row before, although their median fell from 350 to
292. At least two of their freezes took over 680 ms. The benchmark keeps no single cycles and the machines were not examined, so a
stalled virtual machine and a regression cannot be told apart.

## Memory

At 47bec97, after all-live, nightly, restart, fan-out and many-runs on one cluster, the leader had peaked at 5.0 GiB. The median worker
had 147 MiB, but three machines had one with 205, 208 and 223 MiB; the last had run all four collectors of nightly. All of these exceed
the required figures.

At fbf08cd G1 no longer expands the heap in steps of a fifth of its reserve, workers have smaller transfer windows, and the collectors
are on four workers. The peaks were then 1.4 GiB and 182 MiB, but under a different load: nightly and two fault scenarios. The first
sequence was not repeated, so the cause of the 5.0 GiB is inferred.
