# From seconds to 227 ms on separate machines

All runs are `all-live` with 15 tasks per worker and the signal freezer, on shared virtual machines with a tunnelled network. Each
ran once, and most steps changed several things, so no change was timed by itself. Times are in milliseconds.

| Step | Workers | Per core | Pauses | p50 | p99 | First pause |
| --- | --- | --- | --- | --- | --- | --- |
| Baseline | 200 | 10 | 100 | 1,101 | 6,632 | over 10,000 |
| Stops that do not starve, later cut backups, ahead-of-time caches, half the density | 100 | 5 | 100 | 126 | 497 | 762 |
| Workers on C1 only, relays | 2,000 | 5 | 200 | 164 | 589 | 1,459 |
| Thread priorities, tasks spread over machines, a warmed-up leader | 2,000 | 5 | 1,000 | 108 | 234 | 303 |
| Later data path, after three leader kills | 2,000 | 5 | 1,000 | 112 | 227 | |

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
retransmission to late workers. The two were compared only with simulated workers on one machine, where relays gain nothing. The
choice rests on an earlier network probe on these machines: 103 ms flat against 27 ms through a tree.

## Wrong guess: the clocks agree

The heartbeat check failed on the baseline and on the fourth row, and the third row's run ended before its check. Every violation that
was printed lay just outside the clock tolerance, before a resume. Measured against the client, the workers' clocks were up to 101 ms
behind. One synchronization was enough for the second row, so it was assumed to last. It did not: half an hour after one they were
up to 71 ms behind, and the one clock that was watched drifted by 1.5 ms per minute. With clocks corrected every five seconds and the
same 10 ms tolerance, the last row passed.

## What remains

The probe needs 30 / 54 ms on the same machines when they are idle, so 227 ms is 4.2 times the roofline. The two commits take 11 ms
and the client 6. The rest is ten workers on two cores stopping 150 tasks at once: about 0.3 ms of supervisor CPU per task in one
profile, on machines that lose 8 to 15% of their time to the host. Next to try: fewer procfs reads per stop, and a gate that closes
without the lock that the message path holds, which probably explains the p99 of 59 ms before the safepoint.

## The nightly rehearsal

It reused the workers of `all-live`, with 80 slots per core, and that was a mistake. Every ready task was placed at once, so no work
was left to give to a machine that finished early. For the last eight of its 14 minutes only a few machines were busy; one that was
examined had 78 runnable tasks on two cores. Input locality probably drew them there, since it prefers a holder as long as that has a
free slot. The next rehearsal needs as many slots as cores.
