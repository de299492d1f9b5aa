# The baseline

The tag `baseline` is commit `0ceedc130b8b`. Later measurements are compared with it.

## One machine

A 32-vCPU AMD EPYC virtual machine that ran nothing else; three coordinators, 32 workers, signal freezer, 3,000 tasks with the
`flink_cut` traffic. The command is in [performance.md](../docs/reference/performance.md). Flink, the baseline and the commit
"Tune the coordinator's JVM for large clusters" ran in turn, three times. Times are milliseconds, one value per run.

| Figure | Baseline | Later commit |
| --- | --- | --- |
| Freeze, p50 of 100 | 52, 46, 46 | 37, 36, 37 |
| Freeze, p99 | 104, 113, 78 | 59, 95, 58 |
| Freeze, maximum | 275, 184, 200 | 100, 143, 78 |
| First pause of a new cluster | 275, 184, 200 | 100, 91, 78 |
| Submit until all 3,000 execute | 3,990, 4,104, 3,654 | 3,082, 3,366, 2,958 |
| Inspect one task, p50 of 20 | 11, 11, 12 | 8, 6, 7 |
| Whole cycle, p50 / maximum of 10 | 138 / 181 | 117 / 728 |
| Submit 30,000 tasks until the first starts, p50 / maximum of 3 | 1,569 / 2,892 | 1,291 / 2,498 |
| `freezeframe status`, p50 / maximum of 11 | 762 / 1,150 | 339 / 360 |
| Largest coordinator, peak MiB (the first run includes the 30,000-task submissions) | 959, 608, 635 | 588, 426, 412 |
| Largest worker, peak MiB | 155, 153, 169 | 147, 142, 138 |

The later commit's slowest cycle is worse: one restart took 427 ms. Its cause was not found.

## One machine, at commit 924921b

The same kind of machine and the same load. The baseline, this commit and Flink ran in turn, three times, each commit with its own
benchmark client. To save time the baseline took 300 pauses per run and this commit 1,000, so the freeze rows compare the first 300.
The rows marked ¹ were measured after all of a run's pauses, and so on clusters of different ages. The vCPUs waited for the host 4.6% as
long as they ran in the baseline's second run, and under 0.5% in the others.

| Figure | Baseline | 924921b |
| --- | --- | --- |
| Freeze, p50 of 300 | 40, 43, 39 | 29, 30, 30 |
| Freeze, p99 | 75, 82, 72 | 46, 100, 46 |
| Freeze, maximum | 239, 391, 206 | 203, 245, 235 |
| First pause of a new cluster | 239, 391, 206 | 73, 67, 69 |
| Submit until all 3,000 execute | 4,614, 3,618, 3,996 | 3,233, 3,136, 3,589 |
| Inspect one task, p50 of 20 ¹ | 9, 10, 9 | 15, 14, 13 |
| The same, maximum ¹ | 85, 97, 81 | 57, 55, 55 |
| Whole cycle, p50 of 10 ¹ | 115, 119, 117 | 93, 92, 91 |
| The same, maximum ¹ | 178, 159, 175 | 100, 110, 110 |
| Messages per second of unpaused time ¹ | 20,400, 20,700, 20,800 | 26,500, 26,500, 26,300 |
| Largest coordinator, peak MiB ¹ | 683, 582, 597 | 511, 538, 520 |
| Largest worker, peak MiB ¹ | 175, 176, 178 | 206, 198, 196 |

The median freeze is a quarter shorter, and the first pause takes a third as long or less. Three results are worse:

- **One p99, and one maximum.** The baseline's slowest pause is its first. This commit has pauses of 160 to 245 ms between the 118th and
  the 150th of every run, with single commits of up to 162 ms. That is about 30 s after the tasks start, so the kernel's writeback of
  their files may delay the log's fsync on the shared disk. This guess was not tested.
- **The median inspection.** The cause was not looked for.
- **A worker's memory.** It grows with the length of the run on both commits, so these runs do not tell which needs more.

The baseline's 30,000-task submission and `status` were not measured again.

## One machine, at commit 2a9d51d7

The same kind of machine and the same load, with 150 pauses per run for lack of time. The baseline, release 81491b7 and this commit
ran in turn, three times, each with its own benchmark client. Each cluster then ran
`nightly --scale 0.03 --size-scale 0.01 --time-scale 0.05 --cores 32`, which has 900 tasks. The vCPUs waited for the host 2 to 3% as
long as they ran in the first round, and under 0.3% in the others. No pause missed, and every check passed.

| Figure | Baseline, 0ceedc130b8b | 81491b7 | 2a9d51d7 |
| --- | --- | --- | --- |
| Freeze, p50 of 150 | 48, 43, 44 | 33, 29, 30 | 37, 32, 33 |
| Of that, confirming the stops | 27, 24, 24 | 19, 16, 17 | 21, 18, 19 |
| Freeze, p99, which is the second slowest | 146, 93, 109 | 151, 114, 37 | 214, 66, 170 |
| Freeze, maximum | 512, 182, 206 | 230, 172, 58 | 253, 140, 204 |
| First pause of a new cluster | 512, 182, 206 | 66, 60, 58 | 69, 66, 66 |
| Submit until all 3,000 execute | 5,265, 4,252, 3,321 | 3,996, 3,418, 3,761 | 6,501, 5,323, 5,599 |
| Inspect one task, p50 of 20 | 11, 10, 10 | 7, 6, 6 | 7, 7, 8 |
| Whole cycle, p50 of 10 | 145, 131, 130 | 114, 112, 97 | 136, 130, 142 |
| The same, maximum | 173, 165, 179 | 151, 127, 107 | 186, 164, 164 |
| Messages per second of unpaused time | 15,700, 17,000, 17,400 | 19,700, 20,300, 20,300 | 16,900, 17,500, 17,600 |
| Small nightly, wall time in seconds | 8.5, 8.0, 7.6 | 6.8, 7.0, 6.8 | 6.6, 6.6, 6.8 |
| Largest coordinator, peak MiB | 608, 693, 571 | 465, 485, 436 | 462, 471, 468 |
| Largest worker, peak MiB | 165, 164, 164 | 154, 157, 158 | 248, 247, 250 |

On this load the commit is **slower than 81491b7**, and the small nightly is about equal. No cause was isolated.

- **The median freeze is 3 to 4 ms longer**, of which 2 are in confirming the stops.
- **The cycle is a fifth longer**, and back at the baseline's time.
- **Starting 3,000 tasks takes half as long again**, and longer than at the baseline. The limit on concurrent setups in
  [freeze-under-load.md](freeze-under-load.md) is the untested guess.
- **Two of three p99 values are above all of the older commits'.** No confirmation of a slowest task exceeded 75 ms, so most of that
  time is elsewhere. The slow commits of the previous section would fit, but the commit times were not kept.
- **A worker has 90 MiB more resident**, as expected of its pre-touched heap.
- The message rate is 14% lower. The tasks send on a timer, so it is no measure of capacity.

## One machine, at commit 7ec15d14

The same kind of machine and the same load. Release 81491b7 and this commit alternated three times, **both driven by the release's
benchmark client**. The baseline ran afterwards with its own client on another such machine, so it did not alternate with them. The vCPUs waited
for the host 1 to 3% as long as they ran for this commit, 1 to 2% for the release and under 1% for the baseline. No pause missed, and every check passed.

| Figure | Baseline, 0ceedc130b8b | 81491b7 | 7ec15d14 |
| --- | --- | --- | --- |
| Freeze, p50 of 150 | 45, 42, 46 | 30, 30, 32 | 31, 34, 31 |
| Of that, confirming the stops | 25, 24, 25 | 17, 16, 18 | 18, 18, 18 |
| Freeze, p99, which is the second slowest | 95, 80, 106 | 46, 62, 44 | 128, 132, 72 |
| Confirming the stops, p99 | 52, 45, 46 | 22, 21, 22 | 41, 35, 27 |
| Freeze, maximum | 293, 183, 217 | 55, 225, 73 | 134, 211, 86 |
| First pause of a new cluster | 293, 183, 217 | 55, 62, 73 | 99, 81, 72 |
| Submit until all 3,000 execute | 4,827, 4,010, 3,908 | 5,022, 3,564, 4,223 | 7,178, 5,046, 6,007 |
| Inspect one task, p50 of 20 | 12, 10, 12 | 7, 6, 6 | 7, 7, 5 |
| Messages per second of unpaused time | 16,500, 17,200, 17,000 | 18,700, 19,800, 19,400 | 17,100, 18,100, 18,000 |
| Slowest freeze of the 10 cycles | | 127, 37, 361 | 32, 39, 32 |
| Whole cycle, p50 of 10 ¹ | 131, 137, 129 | 108, 107, 113 | 136, 123, 135 |
| Small nightly, wall time in seconds ¹ | | 6.8, 7.5, 6.6 | 6.9, 6.9, 7.0 |
| CPU seconds of the whole machine, for both loads ¹ | | 891, 873, 838 | 1,043, 975, 984 |
| Largest coordinator, peak MiB ¹ | 583, 558, 537 | 442, 487, 425 | 472, 470, 493 |
| Largest worker, peak MiB ¹ | 157, 161, 174 | 166, 161, 152 | 241, 242, 240 |

In the rows marked ¹, the last two columns are from an earlier series of the same product code, which included the small nightly. Its other
figures were lost because its output was truncated. The baseline ran no nightly.

The commit is **still slower than 81491b7**, so the guess that ZGC in the newer client explains the difference was wrong. No cause was isolated.

- **Starting 3,000 tasks takes 1.4 times as long** in every pair, and longer than at the baseline.
- **The cycle is a quarter longer.** Its freeze, inspection and restart are no slower. The time goes to the resume: in each run's seven fastest
  cycles, the last thaw took 33 to 43 ms with the release and 38 to 88 ms with this commit.
- **The p99 freeze is higher in every pair**, and above the baseline's in two runs. The median is about equal.

The same commit gave the overhead and Ninja figures in performance.md. Four Ninja benchmarks ran at once for 375 s, in which LAPACK finished two
of three rounds and OpenBLAS one. picolibc's clean build took 26 to 28 s, as it did before the observer was optimized. Its ratio fell from 3.1 to 2.9 only
because `ninja` took 9 to 10 s beside the other builds, against 8 to 9 s then, so these runs show no gain in wall time. One channel carried 48,200
messages per second beside those builds, against 66,700 before release 81491b7, in one run each.

## Separate machines

Three coordinators, and 200 workers on 20 one-core virtual machines, without ahead-of-time caches. The example's debug cycle ran
there and gave a working binary. Then `all-live --scale 0.1 --pauses 100 --cycles 10`, once:

| Figure | Baseline |
| --- | --- |
| Freeze, p50 / p99 | 1,101 / 6,632 ms; the first pause missed its 10 s timeout |
| Of that, confirming the stops | 993 / 6,474 ms |
| Whole cycle, p50 / maximum | 1,689 / 8,045 ms |
| Submit until all 3,000 execute | 60 s |

That run failed its heartbeat check, with clocks that later measured up to 101 ms apart against a tolerance of 50.
[freeze-at-scale.md](freeze-at-scale.md) goes on from here.
