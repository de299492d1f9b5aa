# What the simulator models

The epoch protocol's failures need two or three events within microseconds, which real processes almost never produce.

**Raft is a model.** SOFAJRaft has its own threads and clocks, so it cannot run from a seed. The model offers only what `RaftReplica`
guarantees, and `coordinator.raft` is tested separately against those guarantees.

**Each action takes simulated time**, up to 0.1 ms, so a frame can land between two queued actions. The attempt that ran twice
(see [bugs-found.md](bugs-found.md)) needed exactly that.

**Comparing replicas at the end was too weak.** It needs a replica to restart from a snapshot at the right record: a divergence showed in 1 of 10,000
seeds, as a confusing epoch violation. Restoring a replica before every record showed it in 23 of 8,000, and later a second cause in 1 of 100,000.

**Injected defects measure coverage.** Messages stripped of their epoch were caught by only 21 of 2,000 seeds, and by none of the 200 that the test tries.
Random partitions rarely leave a worker two epochs behind while its channels work. A fault that does just that raised it to 38 of 2,000. The other nine defects
are caught by 9% to 100% of seeds.

**Storage maintenance had to become event-driven.** It was a blocking loop with pools of virtual threads. It is now a chain of futures on one thread
behind `MaintenancePorts`. The blob store stays a model, because its faults are those of the kernel; `BlobStoreDiskFaultIT` injects them on a loop device.
The first 500 seeds with disk faults and deletions found two bugs, three seeds each: the leader halted when a run was deleted during a relayed broadcast,
and the removal of a holder left one holder for an upload that a run referred to twice.

## Injected defects

Tests such as `InjectedDefectTest` corrupt a port, a frame or a record.

| Property | Injected defect |
| --- | --- |
| P1 | A stop is confirmed before it happens. |
| P2 | Results omit their receive counters; messages lose their epoch. |
| P3 | The expected epoch is dropped. |
| P4 | Records are duplicated; a difference is hidden; a history is reordered. |
| P5 | Workers claim different machines. |
| P6 | Reaping is reported early; a consumer is reported as unaffected; `--rerun-consumers` is ignored. |
| No false timeout | Time is confirmed without a round (`RunClockTest`). |
| Duplicates (P1, P6) | A duplicate's stop or reaping is reported early; every task allows duplicates. |
| No unrelated rerun | A success is reported as lost; an identical result is discarded. |
| Storage (P5) | A failed pin gives a receipt; an inventory hides damage; an unpin removes every pin, or none. |
| Reused results are valid | A changed result is restored; a restart omits the readers; a dependency or conflict is ignored. |
| Appends take effect once | The idle timeout closes the run. |
| Progress | A thaw is ignored. |

## The unexplained rerun after a revision

With a temporary change that let tasks wait for identical actions, one seed reported that a revision of the plan had superseded "a succeeded task that had observations". That change is now permanent: the table of actions in flight outlives each request's cache.
Seeds 3,893 and 4,047 of 4,000 with `--reuse --speculation` then reported the same. The task had not succeeded. It had failed, passed when it was repeated after the other writers of its files, and so kept its failure together with the repetition's observations.
A revision rightly reruns a failed task. The checker had recognized failures by their lack of observations, and now reads the phase. Neither the waits nor the duplicates were involved.

## Seeds in combined modes

The modes had been run one at a time. 30,000 seeds from 10,001 on, in six blocks of 5,000, had 43 failures, all in blocks with `--speculation --sharing --small-steps`. None was a bug of the product, and all 43 pass with the corrected checkers on the same product code.

| Block | Failures | Cause | Change |
| --- | --- | --- | --- |
| No option; `--storage`; `--contention all` with the three options | 0 | | |
| `--replays` with them | 7 | A computation that begins at 5% speed keeps it after the faults, so 8 s took 160 s, and the progress check allows 120. In the seed that was traced, a debugger had forbidden a move. | The timeout starts when such a computation ends. |
| `--growth` with them | 35 | A quota of one slot makes a dozen runs of one user execute in series. | Under quotas, the timeout restarts at each task's first success. |
| `--reuse` with them | 1 | A stepped task's result was stored by a verdict, after the check of its reads, and superseded a suspended consumer. The checker allowed that only for a finished attempt. | It allows both. |

With `--speculation`, the progress check therefore no longer notices a slow attempt that is never replaced. `LateAttemptTest` and `StragglerTest` cover that.

A seed takes 0.1 to 0.2 s of CPU. A profile is flat: a third to a half goes to applying each record and checking it, and no method stands out.

## Seeds after the last fixes

100,000 seeds were planned at e11c7bd3, from 100,001 on. Only 20,000 finished, on eight cores that were shared with other tests.

| Block of 5,000 | Failures |
| --- | --- |
| No option | 0 |
| `--replays` and `--growth`, each with `--speculation --sharing --small-steps` | 0 |
| `--reuse` with those three | 2 |

Both failures were traced, and are reruns that the checker does not know. Neither has a wrong result.

- Seed 117,968: an attempt repeated a failure after the other writers of its files, was spared by the replacement of a source, and passed. That counts as the failure, which the old source may have caused, so the task runs again.
- Seed 118,059: the verdict of a stepped task made it execute again, which ended a suspended test that it had listed.

The checker now knows both, and both seeds pass. **At 9ef3eea8, all 100,000 seeds from 200,001 on passed.** Half had no option. `--reuse`, `--growth`, `--replays`, `--storage` and `--contention all`
had 10,000 each, half of them with `--speculation --sharing --small-steps`.
