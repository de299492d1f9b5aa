# Bursts at the coordinator: builds, submissions and cancellations

Unless stated, figures are from an otherwise idle machine with 32 AMD EPYC vCPUs, which three replicas share with 2,000 **simulated**
workers: `benchmarks/run coordinator --builds 5 --cycles 0`, six seconds after the last worker joined.

## Problem

The first build of a cluster had reached 9,500 completions per second on a contended host, and a large submission or cancellation
delayed another run's pause by 300 to 450 ms. In a profile of the leader, the control thread took 7 s of CPU time, and the threads
for frames and calls 33 s. Placement rotates over the workers, so each task cost one frame for its assignment and one for its
removal, besides its reports. All of these shared first-in-first-out queues with the pause.

## Changes

Each row is one run. Delays are the other run's slowest command, in milliseconds.

| Variant | First build, per second | Later builds | Delay: submission | Cancellation | Builds |
| --- | --- | --- | --- | --- | --- |
| Before | 14,800 | 20,200 to 25,300 | 276 | 263 | 299 |
| A: the group of changes below | 20,500 | 26,200 to 32,100 | 144 | 119 | 94 |
| B: A, and frames that only remove attempts go last (kept) | 23,300 | 29,900 to 33,500 | 125 | 118 | 118 |
| C: B, and a larger heap and four carrier threads for the simulated workers | 21,600 | 29,300 to 32,300 | 112 | 140 | 129 |
| D: C, and four carrier threads for the coordinators | 23,800 | 30,700 to 35,600 | 159 | 150 | 94 |
| D with 8,000 paced frames per second instead of 20,000 | 20,200 | 23,900 to 27,400 | 174 | 125 | 108 |

The old code meets the required 12,000 on this quieter host, so the earlier miss was partly the host's. The differences between A
and D are within the variation between runs. Slower pacing was expected to gain from larger batches, and lost instead.

The changes in A were not timed one by one. The evidence for each is from profiles on a busy machine:

| Change | Evidence |
| --- | --- |
| Frames other than directives and leases are paced. | None by itself. On the busy machine the rate stayed below the limit, and the CPU time for frames hardly fell. |
| Workers' frames are handled in slices of 128. | None by itself |
| A worker keeps its RPC connection to the leader. | Handshakes during the first large run: 3.4 s of the leader's CPU time before, 1.1 s after |
| The warm-up verifies plans and commits durable results. | None by itself |
| Plans are compressed, and their chunks are pipelined. | See [submission-latency.md](submission-latency.md) |

Log entries are now also serialized on a thread of their own. That was 7% of the control thread's samples, but later builds stayed at
25,000 to 35,000 per second, so no gain in throughput is shown.

## Memory

G1 grows a heap that is far below its maximum whenever collections take a few percent of the time, whatever `GCTimeRatio` says.
`G1ExpandByPercentOfAvailable=0` stops that. One run each on the busy machine, with five finished builds retained:

| Options | Collection pauses during a run with 100 freezes | Peak MiB after that run | After five builds |
| --- | --- | --- | --- |
| Before | 18 | 766 | 1,321 |
| No such growth | 67 | 585 | 914 |
| With a young generation of at least 128 MB | 26 | 663 | 979 |
| With that and a heap of at least 512 MB (kept) | 20 | 686 | 951 |

On the idle machine, alternating, the kept options gave 1,103 and 1,060 MiB against 1,436 and 1,403, with the same freeze latency
and throughput.

## What remains

- A finished run of 30,000 tasks keeps about 70 MB of protobuf objects: 20 retained builds took 2,003 MiB. Retention limits finished
  runs by count and age, not by size. Only the plans of unfinished runs have a limit in bytes. The leader checks it before staging,
  because a limit that depends on the heap would make replicas diverge if applying a record checked it.
- A cancellation is still one record, at about 5 µs per live attempt, with no peak in its profile. Splitting it needs a new kind of
  record, which an older replica cannot apply during a rolling upgrade, and a state in which a cancelled run has assigned tasks.
- Deleting six runs delayed the other run by 9 to 21 ms. Snapshots fall into the builds. With up to 20 retained builds, at a load
  average above 100, the longest delay was 348 ms.
- A restart with 2,000 simulated consumers takes 68 to 81 ms at the median, so the coordinator is a small part of the time on real
  workers. Simulated workers have no processes to reap and no counters to read.
