# Format versions after release 81491b7

Many protobuf fields were added without a new version. Protobuf ignores unknown fields, so a node of 81491b7 would have accepted them
and got other results: a replica would treat a stale task as ready, and a worker would ignore file modes and toolchains.

Negotiating each feature would have kept rolling upgrades, at the price of a branch per feature that only mixed clusters execute.
Instead the node protocol, the log, the snapshot and the blob store have new versions, and this upgrade stops the cluster. A coordinator
of 81491b7 that is started on newer data stops with `coordinator state has format version 2`.

## Replaying old logs

The guess was that old logs would no longer replay, because a restart now makes consumers stale instead of giving them a new attempt
number. It was wrong: only a result with observations becomes stale, and old results have none.

As a check, the simulator of 81491b7 wrote every record and the state after it for 1,500 seeds, 355,308 records. The present appliers
produced the same state after each one, apart from the format version and the new fields for running times. Those logs lack
`holders_changed`, `run_deleted`, `worker_removed`, `machine_drained` and `user_saved`. The archive in `testing/stored-data/` has
`run_deleted` and `user_saved`.

A resume now fails a run whose task had failed under a step. The separate record `run_stopped_epoch` could not simply be deleted: in an old
log, other records can lie between the resume and it. So the new rule applies only to entries of version 2.

## One list of the released rules

No release needs a reader of its own, since protobuf parses them all. What differs is the effect of a record, which the appliers selected in 30 places by a bare version number.
A package with the old appliers would have copied most of each manager, because the differences are single conditions. `ReleasedRule` names the 18 differences instead.
The blob store's upgrade (`StoreLayout`) and the Ninja history's (`StateDirectory`) stay in their modules, which cannot share a package with the coordinator.

The archive of 69ac3ce9 adds open runs, replays, priorities, co-owners and a quota. It has no Bazel build, duplicate or moved attempt.

As a check of that change and of the sliced end of a run, the simulator of 69ac3ce9 wrote 497,424 records of 32 kinds for 1,200 seeds, with a checksum of the state after each. The present appliers reproduced every checksum.
With the same records relabelled as version 2 or 4, the old and the present appliers also agreed.
