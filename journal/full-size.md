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
