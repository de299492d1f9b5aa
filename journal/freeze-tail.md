# The slowest freezes of a build

**Question.** On twelve machines, single tasks took up to 7.9 s to confirm their stop ([earlier runs](twelve-machines.md)). The full size has 41 times as many tasks
in every freeze, so such cases will set its median. What do they wait for, and how much of the rest is the network? One machine has neither separate disks nor a loaded network.

**Setup.** Sixteen shared four-core machines with four one-slot workers each, virtual time, and two nightlies of 96 GB with 198 and 295 pauses. A temporary thread in each worker
recorded the kernel stacks of the task and of the worker whenever a stop had taken 60 ms. Beside the build, a bare TCP broadcast with replies went to every machine 13 times per second.

| Milliseconds | p50 | p99 | Slowest |
| --- | --- | --- | --- |
| Freeze, first run | 42 | 158 | 1,200 |
| Freeze, second run | 36 | 212 | 1,026 |
| Bare broadcast, first run | 15 | 111 | 313 |
| A worker's collection pause, five times per worker and run | 13 | 64 | 74 |

## The worker's own code was on the slow disk

Five confirmations took over 100 ms. In four, the task was in an ext4 lookup, read or write, which counts as a blocked call after 10 ms if it sleeps. But the recording thread
was stuck for just as long, apparently on its first use of some classes. In the fifth, the tracer thread itself was in `filemap_read`. A build's outputs displace the jars from the page cache,
and the code for a blocked call first runs when the disk is slow. `strace` on one machine then showed the supervisor reading the worker's jar and opening `libzip.so`.

| Option | Result |
| --- | --- |
| Run the rare paths in the warm-up | Not built: it is a list that is never complete, and mapped pages can still be evicted. |
| Lock the whole JDK image | Not built: 140 MB, which would take a worker past 400 MiB. |
| Lock the native libraries, the class cache, four jars and the image's first 20 MiB | Chosen. 111 MiB are locked, and an idle worker has 254 MiB resident. |

## The network's share

A single machine answered the broadcast in 3 ms at p50, 32 at p99, 64 at p99.9 and 113 at p99.99 (19,000 samples under load). If machines are independent, the slowest of 496 then takes
about 60 ms at the median and over 110 at p99, before any process has stopped. Four machines gave 77 of the 88 replies of over 60 ms, and their hosts withheld 6 to 23% of their CPU time, against a median of 5%.

**Wrong guess: the workers' bulk threads starve the tunnel.** Each machine drew nice 0 or 10 for them every 2 s. With 10 the same percentiles were 3, 29, 54 and 102 ms, which is not worth a priority inversion in the JVM.

## With the code locked

**Question.** Do the slow confirmations end, also when two of the disks are throttled? And do linked outputs and moves work under this load, before the full size is borrowed?

Sixteen other machines of the same kind, with the disks of two limited to 80 MiB/s and 300 operations per second. One run, with a breakpoint held for 10 s. No attempt was discarded.

| Milliseconds | Samples | p50 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Freeze from a pause | 242 | 51 | 143 | 145 |
| Its slowest confirmation | 242 | 9 | 73 | 89 |
| Freeze from the breakpoint | 1 | 209 | | |
| Bare broadcast | 612 | 22 | 147 | 283 |

The freeze's tail is now that of the network. The stop of a slow `execve` was changed between these runs too, so this is not the lock's gain alone.

## What is left in the worker and the leader

**Question.** At [full size](full-size.md) the last acknowledgement took 73 ms at p50 and 228 at p99, and the bare broadcast 71 and 226. Does the worker's path add anything when tasks saturate its cores, but no host withholds them?

One idle 32-vCPU machine stood in for six: each group of four one-slot workers was pinned to four cores, and the coordinators and the client to the other eight. A nightly with `--scale 0.02 --size-scale 0.15` took 770 pauses, each with
[switches drawn at random](stop-cost.md#scheduling-switches-drawn-per-cycle). It was ended after 140 s, before its checks.

| Milliseconds, p50 / p90 | Freeze | Last of 24 acknowledgements | Its confirmation |
| --- | --- | --- | --- |
| Control thread and supervisor at nice -18, as they are | 10 / 16 | 3 / 7 | 1 / 3 |
| Under `SCHED_FIFO` | 10 / 16 | 3 / 6 | 2 / 3 |
| With slices of 0.1 ms | 10 / 18 | 3 / 6 | 1 / 3 |

The tracers' priority made no difference either. The six slowest freezes, of up to 957 ms, all waited for a commit, presumably because the replicas shared the disk with the build.
On the leader, the request and its reply add 3 ms to a pause of a run with 30,000 tasks, and no less to one with ten.

So the worker needs under 10 of the 228 ms if it has a CPU, and nothing was changed. The rest is presumably the time until a loaded virtual machine runs at all, and its tunnel. One machine can show neither, nor whether packets are lost, each of which would cost a timeout of 200 ms.

In the later full-size run at e7f39f4d, eight of the eleven slowest pauses waited for a machine that sent and received 24 to 283 MB/s in that second, against at most 30 for the median one. The hosts of the other three withheld 16 to 40% of their CPU time.
The confirmation took at most 24 ms, and the network 174 to 273. So the next step is to bound the bulk bytes that a machine has in flight, which only separate machines can measure.
