# The fast freeze on separate machines

**Question.** On one machine, all workers share one disk and a loopback network. Does the freeze stay fast on separate machines under the nightly's load per machine,
where the cut backup had competed with artifacts, and what have the changes to transfers done to the build's time? Twelve worker machines show that load.

**Setup.** Twelve shared four-core virtual machines with four one-slot workers each, three two-core coordinators and a client, on a tunnelled network. Root, TLS, fsync,
start-up caches. Every run had a new cluster, and the runs alternated in the order of the table. The 72 GB are the full build's load per machine. The full size was not run.

```sh
benchmarks/run nightly --scale 0.024 --seed 1 --debug-link --duration-estimates --cores 48 --machines 12 --clock-tolerance-ms 50 --pauses 1000 --interval-ms 1000
```

| Code | Pauses | Freeze p50, ms | Slowest, ms | Breakpoint, ms | Restart, ms | Build, s | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| New stop and cut | 68 | 57 | 1,688 | 84 | 81 | 112 | 0 |
| 817b4cac | 72 | 280 | 779 | 514 | 748 | 149 | 21 |
| New stop and cut | 72 | 57 | 887 | **17,543** | 63 | 138 | 37 |
| 817b4cac | 85 | 392 | 5 misses | 592 | 382 | 294 | 284 |
| Also confirming at the exit | 68 | 62 | 502 | 95 | 91 | 121 | 0 |
| 817b4cac | 89 | 395 | 6 misses | 771 | 318 | 327 | 275 |
| Also confirming at the exit | 94 | 67 | **7,923** | 89 | 97 | 166 | 43 |

A miss is a pause that was still partial after 10 s. Every printed violation, 20 per run at most, was a task that ran again because it "may read a clock" after a long stop.
The build's time includes 15 to 21 s in which the benchmark held its freezes. **The typical freeze is five times as fast, and its tail still misses the required 200 ms.**

## The slowest freezes

In the first two new runs, the worst pauses had up to 880 ms before the safepoint and none for the confirmation. That is how the figures look if the task has exited
during the freeze: the worker acknowledged only after it had written the log and checked the outputs. The stop is now confirmed as soon as the processes are gone, and that
share fell from 858 and 878 ms at worst to 7 in the next run. The breakpoint's 17.5 s waited for one task, of which no worker logged a slow stop. That fits the same cause, but is not proven.

Garbage collection was suspected and is not the cause: the longest safepoint of any worker was 77 ms. Workers had up to 612 major page faults each, which were not traced.

**Open:** confirmations of 188, 212, 461 and 7,888 ms remain, each for a single task. Their workers' logs were not kept. In an earlier run such a task was in `ext4_read_bh`, and was
counted as blocked only after 249 ms. Candidates are a seize that waits for an `execve` on a slow disk, and the unmounting at a sandbox's exit.

## Where the time goes

The run of 121 s. Its limit is 56 s: 2,127 s of task CPU time, plus 8 s per GB as in [the first table](where-time-goes.md), over 48 cores. The critical path is 42 s.
It ran unpaused for 98 s, 1.75 times the limit. Times below exclude pauses, and durations are p50 / p99 in seconds.

| Phase | Attempts | Half of the machines done | 90% | Last | Fetching inputs | Command | Saving |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Compile | 572 | 92 | 92 | 92 | 0.0 / 0.5 | 2.5 / 42.6 | 0.0 / 14.7 |
| Link | 37 | 55 | 79 | 95 | 3.7 / 32.6 | 2.6 / 30.6 | 1.9 / 28.5 |
| Test | 108 | 83 | 96 | 98 | 2.2 / 8.2 | 3.3 / 22.3 | 2.1 / 27.6 |
| All | 721 | 92 | 97 | 98 | 0.0 / 7.4 | 2.6 / 42.4 | 0.1 / 14.9 |

| Until 90% of the machines were done | Share of all cores | CPU s |
| --- | --- | --- |
| Tasks and other processes, the tunnel included | 48% | 2,223 |
| Workers | 22% | 1,039 |
| Interrupts | 3% | 149 |
| Withheld by the hosts | 10% | 461 |
| Waiting for the disk, which was busy 15% of the time | 2% | 108 |
| Idle | 14% | 650 |

The machines sent 88 GB and wrote 257 GB. Workers spent 14 CPU s per GB of output and the machines wrote 3.6 times the output, against the required 8 and 2.7.
The machines were busy, so the data path is next. The tail was 1.5 s: the hosts of the last two machines withheld 26 and 21% of their CPU time.

## After the changes to the scheduler and the stop

**Question.** The new order of tasks and their nice values were compared only [in a model](nightly-tail.md), and the cheaper stops only on one machine. Do they help or harm the build and its freezes on separate machines?

The machines and the command are those above, with the memory touched once, and the seed of the table. The builds ran in the table's order, each on empty data directories, and all passed their checks.
Two runs each cannot show a small difference. A third was left out, to keep enough machine time for a full-size build.

| Commit | Seed | Unpaused, s | Machines done: half, 90%, last; wall clock | Workers' CPU s per GB | Written over output | Pauses | Freeze p50, ms | Slowest | Breakpoint |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8f1e4d22 | 1 | 80.0 | 92, 96, 96 | 11.0 | 3.2 | 61 | 33 | 128 | 66 |
| b91a5e0e | 1 | 80.5 | 94, 97, 97 | 11.9 | 3.3 | 63 | 40 | 77 | 66 |
| 8f1e4d22 | 2 | 77.5 | 82, 88, 90 | 10.5 | 2.8 | 47 | 38 | 71 | 62 |
| b91a5e0e | 2 | 76.6 | 85, 89, 90 | 10.3 | 2.7 | 52 | 32 | 120 | 45 |

**The changes neither help nor harm here.** Twelve machines have no tail to remove. Seed 1 takes 1.43 times the limit of 56 s, against 1.75 above, but these hosts withheld 5% of the CPU time instead of 10%.
Tasks and the kernel had 54 to 56% of the cores, the workers 17 to 19%, and the tunnel 5%. The idle 18% include the pauses, which lasted 14 to 17% of the time. So the machines are still busy, and only less CPU time per byte can shorten the build.

## What the workers' CPU time consists of

**Question.** On one machine, transfers use the loopback device and all workers share one page cache. Which threads and kernel paths use the workers' CPU time on separate machines, at commit 69ac3ce9?
Twelve worker machines show that, and rehearse the scripts of the full-size run.

Clearing new pages of the page cache was the largest item. **Next question:** which writes avoid it? That takes one such machine, because the local one has other hosts and more memory.

| System CPU s to write and sync 2 GiB with `dd`, on two machines | |
| --- | --- |
| Into pages that were never used | 5.3, 6.0 |
| That were freed just before | 0.45, 0.60 |
| That were freed 3 s before; 10 s before | 3.3, 2.7; 4.6, 2.7 |
| With a full page cache, which recycles its pages | 0.77, 0.67 |
| With `O_DIRECT`, 1 MiB per call | 0.15, 0.26 |

These machines return free pages to their host after 2 s. **So touching the memory beforehand, as all earlier runs did, is undone for the most part:** the next 4 GiB were cheap, and the rest was not.
A machine that has been building for a while has a full page cache. **Next question:** what does the build take on such machines? It took 85 and 89 s, against 90 and 103 s with touched memory, and the workers used 10.0 and 10.6 CPU s per GB against 12.8 and 14.0.

**Next question:** the kernel's background write-back writes most private copies of inputs. Do higher dirty limits, or an earlier deletion of the copies, avoid that? The limits do, and the deletion does not. [The cost per byte](cost-per-byte.md#on-separate-machines) has all variants.
