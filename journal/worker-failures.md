# Slow, broken and lost machines

## Problem

At 817b4cac:

- One of three workers lacked a tool. Being the first to be free again, it took the retries too, and failed over half of a run despite `retries: 3`.
- A task that killed its worker was rerun without a limit, and the OOM killer preferred the worker to a task of 100 MiB.
- Killing 4 of 12 workers turned a build of 21 s into 84: 15 s for the fence, and 60 s of grace for one short producer.
- On 496 machines, one whose host withheld 56% of its CPU time got the link of its own slow object and three tests. The tail was 52 s.
- Repair used 0.6 cores for an idle run of a million tasks, and its backlog reached 148,000 bundles.

## Options and choices

| Question | Rejected | Chosen |
| --- | --- | --- |
| When is a machine broken? | Consecutive failures: an error in a common header would remove one machine after another. | Three failures of tasks that then passed elsewhere, with no success between them. |
| How long does a retry wait for another machine? | Forever, which can deadlock. A flat 10 s, after which tasks of 25 s return to the broken machine before any evidence exists. | 10 s, extended while the machine's last three tasks have failed. |
| Who fails a task that crashes workers? | The applier of the fence, which would change the effect of a released record. | The leader, through a new record. After three crashes tasks avoid each other, or bystanders would move in step with the culprit and fail with it. |
| When is a worker known to be dead? | A refused connection, which a firewall can produce while the tasks execute. | Its own report after it has killed its tasks, or a successor. |
| When does a producer run again? | At once: a restart of all workers would rerun every final output, and a rerun discards running consumers. | After waiting as long as the rerun costs, from 10 s to the grace period. |
| What does a leaving worker copy? | Everything, as a drain does: each restart would move a whole disk. | Only what no other worker can serve. |
| Does a result count during the handover? | Yes, as at first. A model tester sent SIGTERM to a worker and its tasks, as a shutdown outside our unit does, and the run failed with signal 15. A trap could also exit with 0 and a partial output. | No. The attempt is lost, as it was when the worker exited at once. |
| How is speed measured? | Durations against estimates, which default to 1 s, or against a task's group, whose p99 is twelve times its median. | Stolen CPU time, the worker's missed timers, and the rate of large saves. |

An exit at first counted as absence for the scheduler too. A restart by SIGTERM could then have restarted receivers for memory, which the lease's 15 s had prevented. It now counts as reconnecting for that long.

A handover at first looked for a target only on machines without a copy. If both holders left, and the only other worker shared a machine with one of them, they waited for 15 s and exited without a copy. Seed 51 of `PreemptionTest` showed it. That worker now takes the copy.

## Figures

Repair, in CPU time of one thread, on a synthetic view of 1,000,000 succeeded tasks and 2,000 workers with empty audits. Three alternating runs on a loaded 32-core VM:

| | Before | After |
| --- | --- | --- |
| Idle pass, ms (`RunScanner`) | 411, 639, 548 | 9, 10, 9 |
| Choosing one target, µs (16 sampled workers instead of all) | 197, 269, 228 | 12, 16, 18 |

The nightly with 600 tasks, on 12 one-slot workers that share 8 reserved cores of that VM, without start-up caches. Seconds, one run each, in this order on one cluster:

| | 817b4cac | After |
| --- | --- | --- |
| No fault, on the cold cluster | 32.8 | 32.6 |
| One worker stopped for 450 of every 500 ms (another seed) | 28.7 | 27.5 |
| SIGKILL for 4 workers at 40% | 88.7, with 47 reruns | 30.1, with 4 reruns |
| SIGTERM for 4 workers at 40% | | 30.6, with 1 rerun |

With 4 reruns, the second SIGKILL run probably lost no needed output. A further pair, with seed 2 and each on a cold cluster, had 25 reruns on both sides and took **90.1 s before and 40.1 s after**.
The same seed without a fault, on the warm cluster, took 27.5 s, so the ratio is 1.46. These workers are limited by their shared cores, so the lost slots cost less than they would on separate machines.
At 30 s one task still waited for its input; why the rest took 10 s was not examined. There was no third pair.
The stopped worker cost nothing measurable on either side, and still ran 13 tasks, since the backlog was long.
Nothing here has been measured on many machines, so the thresholds for slow machines are guesses from the run on 496.

## Losing a third, again

SIGKILL for 4 of 12 one-slot workers at 40%, on 8 shared cores at a load of 100 to 310 on 32. Seconds, one value for each seed.

| Build | Without | With | Ratio |
| --- | --- | --- | --- |
| The nightly with 600 tasks, which the cores limit | 46.1, 34.6, 32.5 | 45.3, 50.5, 32.5 | 1.0, 1.5, 1.0 |
| 200 tasks that sleep, which the slots limit | 19.0, 18.3, 20.1 | 50.6, 46.2, 29.5 | **2.7, 2.5**, 1.5 |
| Its first two seeds again | 19.6, 19.2 | 44.9, 26.9 | **2.3**, 1.4 |

**The required 2 is missed whenever a needed output has lost both copies.** In the build of 44.9 s, the workers died at 9 s and were fenced at 24 s, but the producers ran again only at 35 to 41 s.
A bundle becomes unhealthy at the fence, so `LossDetector` began its 10 s there, and counted the consumers' wait until then as work.
The wait now counts from the holders' outage. Three such builds then took 26.6, 27.8 and 28.1 s, at a load of 50 to 90: 1.4 to 1.5 times those without. Only the first, with 12 reruns, had lost an output.

`benchmarks/worker-loss build` now has such a build. At a load of up to 134 it took 33.6, 28.0 and 32.0 s, against 18.7, 18.9 and 19.8 s without the kill: **1.8, 1.5 and 1.6 times**.
The fence alone ends at about 23 s.

The wait still counts the work of every started task downstream, a collector's waiting included, and so often lasts the whole grace period. Counting only the longest path would be faster, but ranks speed above kept work.

## Rehearsing the nightly with lost machines

The benchmark could not have finished such a run: it waited forever for a breakpoint's full freeze, checked no heartbeat in a partial one, and accepted dead machines as holders. After those changes:

| Workers | Faults | Result |
| --- | --- | --- |
| 24 real ones, 1,200 tasks | One throttled to 20%. Three killed or stopped for good in the held freeze, and three among the pauses. | Verified, with 13 reruns. Nine partial reports, which named only lost workers. |
| 32 on 16 machines, with relays | One machine throttled. Two lost in the freeze, one of them the link's, and three among the pauses. | Verified, with 100 reruns after six outputs had lost both copies. Nine such reports. |
| 1,984 simulated ones, 27,000 live tasks | 100 stopped during 250 pauses | 12 such reports until the fence. One commit took 3.1 s, which did not recur with the log in memory. |

The first restart took 1,025 ms. It waited for the run to be frozen again, and excused only the tasks that had been missing before, but a worker that dies in a full freeze leaves none missing.
A step would have waited for its whole timeout. Both now also excuse the workers that have stopped answering.

## An overloaded machine counts as partitioned

In F2 on 100 machines, a restart began new attempts of 30,000 tasks. 24 s later the scheduler restarted 58 of them, and so 56 rings of ten. Its reason was only in the deleted history, and is now logged too. The delay is that of `PartitionResolver`.
51 of the 79 rings with a third attempt had a member on one machine, whose cut backups and storage pings timed out in both directions for 25 s while its sessions lived. Four others showed the same, and none had an injected fault then.
All five were among the nine slowest to start their first attempts: 12 to 16 s for 90% of them, against a median of 7. No counters were kept. The attempts were at most 30 s old.

With five local workers on one core, their data threads together ran for 0.45 s and waited for 21 s within 5 s of such a start, behind the virtual threads' carriers and the compilers. A worker there needs about a hundred handshakes on that thread.
The worst machine logged no failed connection meanwhile, so its handshakes were presumably only slow. That many peers could not be reproduced on one machine.

| Option | Verdict |
| --- | --- |
| A higher priority for the data thread | Not tried. Bulk transfers would then starve critical tasks. |
| Report only connections that have failed | The report also stops the run's clock, so a slow handshake could expire a timeout. |
| Report both kinds, and move attempts only for failed ones | Chosen. A new connection into a partition is reported 2 s later than before. The stall itself remains. |

## Starved tasks

The full-size nightly with faults stalled at 29,896 tasks. Its five slow machines had their workers on one core beside a busy loop, which left a task of idle priority 0.3% of it. No time was stolen and the workers' timers ran,
so all of that time counted as work, which a move never discards. The rehearsal had throttled whole workers instead, and so missed it.

| Option | Verdict |
| --- | --- |
| Move whatever exceeds its estimate by far | It needs estimates, kills a task that has only become longer, and the machine gets the next task. |
| The kernel's CPU pressure | It is also high on every healthy busy machine. |
| The tasks' time in the run queue | It is updated only when a thread runs, and a polling shell on a loaded machine has much of it. |
| Threads that are runnable in each of 15 samples and get under 2% of a core | Chosen. It feeds the existing percentage of withheld CPU time. |

With one of six local workers starved in that way, the attempt was moved after 26 s and the build took 32 s. The old code was not run on that setup. Shares above 2%, workers with over 256 task threads and receivers are not covered.

## Memory limits

| Question | Rejected | Chosen |
| --- | --- | --- |
| What enforces `resources.memory`? | `RLIMIT_AS`, which counts reservations of address space and each process by itself. Polling, which is too late. | `memory.max` in the delegated cgroup. Without one there is no limit. |
| Which processes die? | The largest, after which `\|\| true` or a pipeline could succeed with a partial output. | All, by `memory.oom.group`. |
| Which sandboxes get the controller? | All. The kernel keeps a deleted cgroup's state while any of its pages is cached, and outputs stay in the store. | Those with a limit, in a subtree of their own. |

The test machines have the memory controller only in cgroup v1, so `MemoryControllerTest` uses regular files. The real launcher ran once on Debian's Linux 6.1 in QEMU, started inside its delegated cgroup as
systemd would start it. No whole worker has run with a limit, and neither has the systemd unit.

| Command | Limit, MiB | Result |
| --- | --- | --- |
| Allocates 200 MiB, followed by `\|\| true`; the same in the background | 64 | Out of memory |
| Allocates 200 MiB | 300; none | Success |
| Writes and reads a file of 300 MiB | 32 | Success |
| Writes 100 MiB to `/dev/shm` | 32 | Out of memory |
| Kills itself with SIGKILL | 64 | Signal 9 |
