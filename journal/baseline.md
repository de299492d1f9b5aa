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
