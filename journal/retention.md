# Bounding what the coordinator retains

## Finished runs

Twenty finished builds of 30,000 tasks took 2,003 MiB, and the default allowed 500 of them. Retention now also limits their estimated heap
size. The estimate is computed once for each finished run, off the control thread.

The heap column is the difference between two live-object histograms of the leader, before and after `delete`; one trial each.

| Run | Tasks | Serialized, kB | Heap, kB | Ratio |
| --- | --- | --- | --- | --- |
| No files | 3,000 | 237 | 1,824 | 7.7 |
| Five inputs, one output and a log each | 2,000 | 753 | 3,938 | 5.2 |
| Commands of 3 kB | 2,000 | 6,170 | 7,723 | 1.3 |
| Forty outputs each | 500 | 1,231 | 5,783 | 4.7 |

Neither the task count nor the serialized size predicts the heap by itself. The estimate is 256 bytes for each task, plus the commands, plus
five times the remaining serialized bytes. It was fitted to these four runs and not checked on others.

Keeping finished runs serialized would hold about five times as many. It was not built, because status, downloads and repair all read
their task tables.

### Steps of the wall clock

The ten minutes in which a run is exempt from the memory limit were first measured on the wall clock, so a forward step deleted runs
before their download. They now run on the leader's monotonic clock, from the pass that first sees the run finished in its current
epoch. Requiring both clocks, as the age limit does, would add nothing, because this timer already covers the whole period. The cost is
that a new leader deletes nothing by size for ten minutes.

The same review found that a backward step made the newest run sort as the oldest, so the count limit could delete it at once. Runs are
now ordered by when the leader first saw them finished. The wall clock orders only those of one pass, which includes all that a new
leader inherits.

## Sharing the limits among users

The limits of 500 runs and 1 GiB applied to the cluster, so 505 small runs of one user deleted a run that another had finished seconds earlier.
The options were compared by reasoning, for 400 users and about 30,000 runs in four days:

| Option | Outcome |
| --- | --- |
| A fixed quota for each user | An equal part of 1 GiB is 1,300 tasks, and a nightly build has 30,000. Larger quotas do not bound the sum. |
| Delete from the largest user first | Bounded and never refuses, but a flood still deletes another user's runs. |
| Only users who were recently active give way | Needs a clock, and a flood deletes runs of anyone within that period. |
| Judge each user by the runs up to their own last one, against a max-min fair share | Chosen. It needs no state, and later submissions of others cannot matter. |

The cost is that idle users keep what they had, so the total can exceed the target. A maximum with refusals bounds it. The disk budget uses the
size of the file systems, not their free space, which a task's scratch files would turn into deletions and refusals.

With so many runs retained, the end of each batch, each join and each new session would have visited all of them on the control thread. They now visit
only the runs that are unfinished or have something on a worker.

## Fenced workers

A new kind of log record would stop a replica of 0.1.0 during a rolling upgrade. A flag on the worker's own `worker_fenced` record was
written first, but is unsafe: if the worker returned just before the commit, a new replica would refuse the record and an old one would
fence the worker. A separate field beside an empty `worker_fenced` was safe, but would have stayed in the log format only for the sake of
old replicas. The removal is a kind of its own. A leader writes it only after leading for a day, which is ample for an upgrade.

## Collecting a large run

[At full size](full-size.md), six attempts found their disks full seconds after a run of 3 TB was deleted. Runs cause at most 20 audits per second, so the sweeps of 1,984 workers are 99 s apart,
and the end of that run had just caused one.

A sweep at each deletion was rejected, because retention on a farm deletes a run every few seconds. A deletion now causes an audit of each worker on which the run occupied 1% at its last audit, and of each
worker that is or becomes low on space. The second rule covers pins that no audit has seen. In `StorageMaintenanceTest`, with 2,000 workers on a manual clock, either takes under 2 s.
All workers of such a cluster take 16 passes of a second. It was not measured on real machines.
