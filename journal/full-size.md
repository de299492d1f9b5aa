# Where the time goes with virtual time and linked outputs

**Question.** The stop, the cut, the clocks, the save and the placement of late tasks have all changed since [the first table](where-time-goes.md). How long does the full build take now,
and why are its last machines last? What is the freeze's p99 when 2,000 workers must all answer, and does a freeze of 30 s discard anything? The slowest of 496 machines cannot be measured on 16.

**Setup.** Commit d6082b04 on the machines of the first table: 496 with four cores and four one-slot workers each, three eight-core coordinators and a client, all shared virtual machines
on a tunnelled network. Root, TLS, fsync, start-up caches, and memory touched once. Two builds ran one after the other on the same cluster, and both passed their checks. Each figure is from one run.

```sh
benchmarks/run nightly --seed 1 --debug-link --duration-estimates --cores 1984 --machines 496
benchmarks/run nightly --seed 2 --debug-link --hold-link-s 30 --duration-estimates --cores 1984 --machines 496 --pauses 300 --interval-ms 280
```

The heartbeat check allowed 50 ms between clocks, where the first table allowed 15.

## The main job: 149 s, 1.89 times its limit

The limit is the critical path of 78.6 s, counted as in the first table, whose rates were not measured again. The first table had 176 s.
Times are seconds from the run's creation, which came about 4 s after the client's start. Durations are p50 / p99 per attempt.

| Phase | Attempts | Half of the machines done | 90% | Last | Fetching inputs | Command | Saving |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Compile | 24,054 | 85 | 92 | 103 | 0.0 / 0.7 | 2.5 / 34.4 | 0.1 / 15.7 |
| Link | 1,514 | 72 | 99 | 130 | 3.8 / 17.2 | 2.9 / 25.6 | 2.6 / 25.6 |
| Test | 4,555 | 99 | 108 | 140 | 0.9 / 10.7 | 2.9 / 26.6 | 2.6 / 24.1 |
| All | 30,140 | 98 | **108** | **140** | 0.0 / 8.4 | 2.6 / 33.3 | 0.1 / 18.4 |

The run succeeded at 145 s.

| Until 90% of the machines were done | Share of all cores | CPU s | First table |
| --- | --- | --- | --- |
| Tasks and other processes; the tunnel took 14,700 s in the whole run | 50% | 106,700 | 120,800 with interrupts |
| Interrupts | 4% | 8,100 | |
| **The workers' own processes**, 56% of it in the kernel | **17%** | **37,200** | 50,400 |
| Withheld by the hosts | 10% | 22,400 | 21,000 |
| Waiting for the disk, which was busy 11% of the time | 0.4% | 1,000 | 400 |
| Idle | 18% | 38,300 | 37,200 |

The machines sent 4.2 TB and wrote 9.3 TB. That is 3.1 times the output, and 12.4 CPU s of the workers per GB; 2.7 and 8 are required.

**The machines are still busy until about 90 s, which alone is 1.15 times the limit.** 1.3 times needs both less CPU time per byte and a tail of a few seconds.

**The tail is 33 s, and is one chain.** A compile of 17.5 s waited 84 s in the queue. Its link then executed for 19.7 s on a machine with 13% of its CPU time withheld, before it was moved and took
3.8 s elsewhere. Its test needed 11.4 s to save, on a machine with 26% withheld. The second last machine waited for another moved link. Why those two links were slow in an almost idle cluster is unknown.
So a long compile can start too late, and so can a move. The leader proposed 135 moves in this run.

## The freeze

| Milliseconds | Samples | p50 | p99 | Slowest | First table |
| --- | --- | --- | --- | --- | --- |
| From a random pause, second build | 297 | 94 | **270** | 314 | 754, slowest 797 |
| Bare flat broadcast to the 496 machines, during that build | 771 | 71 | 226 | 336 | |
| The same during the first build, which was hardly paused | 467 | 77 | 193 | 260 | |
| From the breakpoint, once per build | 2 | 208, 206 | | | 1,206 |
| Its inspection; its restart | 2 | 133, 55; 168, 126 | | | 148; 855 |

The build ended before the last three of the 300 pauses, and the later pauses fell into its tail, when most machines were idle. None missed. The broadcast was a Python program with one TCP connection
per machine, so its median includes its own 496 sends.

| In those pauses | p50 | p99 |
| --- | --- | --- |
| Committing the pause; committing `frozen` | 3; 3 | 19; 10 |
| Half of the workers have acknowledged | 21 | 42 |
| 90% | 30 | 56 |
| The last | 73 | 228 |
| Of the last worker's time: network, relay and waiting for a CPU | 55 | 198 |
| Of the last worker's time: stopping the processes | 2 | 139 |

**The required p99 of 200 ms is missed, and the bare broadcast misses it too.** The freeze is within 1.2 times of it. At least eleven pauses took over 200 ms. In ten of them, the host of the slowest machine withheld
14 to 55% of the CPU time, against a median of 6%. None of the ten slowest had a collection pause on that machine in the second in which it ended. The last worker's confirmation took at most 182 ms, against seconds [before](freeze-tail.md).
What could still be gained is the relay's hop, the worker's handoffs between threads, each of which needs a running vCPU, and keeping tasks off such machines, whose workers then need not answer.

## Discarded work

**No attempt was discarded for a pause**, neither after the freeze of 30 s nor by the 297 others; the first table had 1,757 after 2.4 s. The second build ran 106 tasks again: one restart, moves, and six attempts
that found their worker's disk full. It began seconds after the first build was deleted, whose blobs had presumably not been collected yet.

## The last run of the round

**Question.** What do the build, its tail and the freeze take after the changes to the scheduler and the stop, also with 30,000 live tasks? Does the build verify with 1% slow machines and 5% destroyed, and what does that cost?
Twelve machines have no tail, and a p99 over the slowest of 496 machines cannot be measured on fewer.

**Setup.** Commit e7f39f4d, on new machines of the same kind and number. Each build had a new cluster with empty data directories. Two settings of the machines differ from the earlier tables, so not all of the gain is the code's:
the page cache was [full at the start](twelve-machines.md#what-the-workers-cpu-time-consists-of), and the kernel's dirty limits were [40 and 60%](cost-per-byte.md#the-written-bytes). On twelve machines, the first took the workers from 13-14 to 10-11 CPU s per GB, and the second
took the bytes written from 3.3 to 2.3 times the output. Each figure is from one run.

```sh
benchmarks/run nightly --seed 1 --debug-link --duration-estimates --cores 1984 --machines 496
benchmarks/run nightly --seed 2 --debug-link --duration-estimates --cores 1984 --machines 496 --pauses 300 --interval-ms 220
benchmarks/run nightly --seed 1 --debug-link --duration-estimates --cores 1984 --machines 496 --hold-link-s 30    # with faults
```

### The main job: 125 s, 1.59 times its limit

The limit is the same critical path of 78.6 s. The run was created 3.7 s after the client's start, and succeeded 121 s later. Its checks passed, and 26 tasks ran again: the restart, and moves with their receivers.

| Phase | Attempts | Half of the machines done | 90% | Last | Fetching inputs | Command | Saving |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Compile | 24,003 | 78 | 84 | 94 | 0.0 / 0.6 | 2.4 / 32.8 | 0.0 / 11.8 |
| Link | 1,501 | 62 | 89 | 110 | 2.5 / 9.9 | 2.6 / 22.6 | 2.0 / 16.2 |
| Test | 4,511 | 89 | 97 | 119 | 1.0 / 7.2 | 2.7 / 24.6 | 2.0 / 16.3 |
| All | 30,027 | 89 | **97** | **119** | 0.1 / 5.6 | 2.4 / 31.0 | 0.1 / 13.5 |

| Until 90% of the machines were done | Share of all cores | CPU s |
| --- | --- | --- |
| Tasks and the kernel | 52% | 99,400 |
| The tunnel | 7% | 12,900 |
| **The workers' own processes**, 47% of it in the kernel | **17%** | **32,000** |
| Withheld by the hosts | 7% | 13,500 |
| Waiting for the disk, which was busy 12% of the time | 0.2% | 400 |
| Idle, three fifths of it after second 75 | 18% | 34,100 |

The machines sent 4.0 TB and wrote 6.1 TB, which is 2.0 times the output. The workers used 10.7 CPU s per GB.

| | First table | Second | Now | Required |
| --- | --- | --- | --- | --- |
| Build over its limit | 2.24x | 1.89x | 1.59x | 1.3x |
| Tail, s | 52 | 33 | 22 | 12 |
| Workers' CPU s per GB | 17 | 12.4 | 10.7 | 8 |
| Written over output | 3.9x | 3.1x | 2.0x | 2.7x |
| Submission until the first task starts, s | 3.9 | 3.4 | 3.8, 3.1 | 2 |

**What stands in the way of 1.3x, which is 102 s.** The machines are over 87% busy until second 75, and 90% of them are done 101 s after the client's start. So the tail would have to vanish, or the busy phase shrink.
The workers' share of that phase is a sixth, so even 8 s per GB gains only 4 s. The last machine took 39 s to save one test's output, and the second last 20 s to fetch a link's inputs. Their hosts withheld only 5% of the CPU time,
so the paths or their peers were slow, and neither attempt was moved. The second build had a tail of 6 s on the run's clock, but its saves went on during the pauses.

### The freeze: p99 of 346 ms

| Milliseconds | Samples | p50 | p99 | Slowest | Second table |
| --- | --- | --- | --- | --- | --- |
| From a random pause, second build | 198 | 163 | **346** | 349 | 94, 270, 314 |
| Bare flat broadcast during that build | 432 | 123 | 266 | 313 | 71, 226, 336 |
| The same during the first build | 294 | 136 | 348 | 415 | 77, 193, 260 |
| From the breakpoint, once per build | 2 | 208, 127 | | | 208, 206 |
| Its inspection; its restart | 2 | 91, 70; 180, 131 | | | |

The build ended after 198 of the 300 pauses, so the p99 is the second slowest. None missed, the checks passed, and no pause discarded an attempt.

| In those pauses | p50 | p99 |
| --- | --- | --- |
| Committing the pause; committing `frozen` | 4; 4 | 93; 42 |
| Half of the workers have acknowledged | 31 | 98 |
| 90% | 43 | 116 |
| The last | 130 | 257 |
| Of the last worker's time: network, relay and waiting for a CPU | 130 | 255 |
| Of the last worker's time: confirming the stop | 2 | 46 |

**The freeze is slower than in the second table, and so is the bare broadcast.** The ratio at p99 went from 1.2 to 1.3. These were other hosts, and no run separates them from the changes of code and settings.
What stands in the way of 200 ms is that one of 496 machines answers a bare packet that late. In 3 of the 11 slowest pauses, the last machine's host withheld 16 to 40% of the CPU time in that second, against a median of 2%; in the other 8 it withheld less than 10%.
Those 8 were moving 24 to 283 MB/s, and the leader counted 13 to 27 TCP timeouts per second. So control frames probably wait behind bulk data in the tunnel, or are lost there.
Bounding each machine's bulk bytes in flight is the next step, and was not built.
Ten of those 11 pauses also waited 26 to 112 ms for their commit, four of them while the leader's host withheld 18 to 23%.

### With faults: a stall

Thirteen machines were destroyed during a freeze of 30 s, and twelve 25 s after it. Five machines were to be five times slower: their disk and network were capped at a fifth, and their workers shared one core with a busy loop.

The restart and the resume worked, and the work of the destroyed machines was redone: 29,896 tasks had succeeded 135 s of running time after the submission. **Then the build stalled, and was abandoned after another 130 s, so nothing was verified.**
The first 20 attempts on the slow machines were still computing. Tasks have idle priority, so the busy loop left them about 0.3% of a core, and not the fifth that the setup intended. That was an error of the setup,
but any machine with a runaway process on each core is like that, and the leader neither named those machines nor moved their attempts.

The budget did not allow 30,000 live tasks or a repetition at this size.

### The same faults on 120 machines

**Question.** A worker now reports a machine whose tasks get no CPU. Does the build verify with that, and what do the faults cost? What is the freeze's p99 with 30,000 live tasks? A quarter of the machines is what the budget allows.

**Setup.** Commit caf9465e and the change of 79e98295, with the settings above and `--scale 0.242 --cores 480 --machines 120`. Three machines were destroyed during a freeze of 30 s, and three 25 s after it.
One slow machine was set up as before. A second had the same caps and one core, without the busy loop. One run each, and all passed their checks.

| | Wall time, s | Without the freeze | Tail | Tasks run again | Breakpoint, ms |
| --- | --- | --- | --- | --- | --- |
| Without faults | 92.2 | 92.0 | 12 | 5 | 97 |
| With them | 150.8 | 120.4 | 30 | 74 | 128 |

**The build verified, at 1.31 times its time without faults.** The required 1.3 is for machines that give notice, and these gave none. Every artifact had two surviving copies within a second of the success.
`nodes` named the starved machine as computing at 1% of the median speed. It did not name the other one at the end. The last task was a test of 18 s that had waited for its link.

The build without faults took 1.36 times its limit, which at this size is the network's 68 s. Its workers used 7.9 CPU s per GB, against 10.7 at full size and about 10 on twelve machines. The cause is unknown; these were other hosts.

| `all-live`, 250 tasks per machine; ms | Samples | p50 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Freeze of 30,000 live tasks | 300 | 156 | **318** | 511 |
| Bare broadcast, from before the submission until after the run | 767 | 13 | 275 | 629 |
| Half of the workers have acknowledged; 90%; the last | 300 | 39; 48; 141 | 86; 121; 293 | |
| From the resume to the last thaw | 314 | 586 | 1,981 | 2,128 |
| Freeze, inspect, restart, thaw | 10 | 768 | | 2,307 |

That is four times the tasks per machine of the full size, so it does not decide the required 250 ms there. One worker was the last in 43 pauses. The slow cycles waited for the last thaw, whose cause was not examined.
