# Power loss with linked outputs and virtual time

**Question.** Outputs now enter the store by a link, replicas are verified with a keyed hash, and inputs are reused. The local fault harness keeps its disks in tmpfs, so it
cannot show whether a copy that counts is durable. Does every promise hold when separate machines lose their unsynced writes?

**Setup.** Ten virtual machines: three one-core replicas, six two-core workers and the driver, started with `benchmarks/package-cluster` and `start-nodes`. A power loss kills a machine's
programs and drops what they have written without `fsync`. One fault began about every 17 s, for 370 s.

```sh
testing/faults/run drive random --seed 31 --clients 4 --ninja-clients 2 --fan-in-clients 1 --early-start-clients 1 --reuse-clients 1 --long-pause-ms 8000
```

| At commit b91a5e0e | Count |
| --- | --- |
| Power loss of one worker; of all workers | 8; 1 |
| Power loss of one replica; of all replicas | 3; 7 |
| A worker cut off for 8 s | 3 |
| Runs; attempts; verified artifacts; verified logs | 84; 7,790; 7,349; 1,128 |
| Frozen epochs; restarts; messages | 699; 205; 45,818 |

**No promise was violated.** The checker still exited with 1, for two gaps in coverage: it had seen no restored and no cached Ninja output, because `--reuse-clients 1` runs only the first of the three
builds. That was an error of the setup.

The workers discarded 387 corrupt blobs after their power losses. A fetched input is not synced, so that is expected, and each was found by the verification of a read. The log does not say whether a blob was pinned,
so this run shows only that no artifact was lost, not that every counted copy survived.

## A refused `syncfs`

A review noted that any error of `syncfs`, also a refusal by a seccomp filter, counts as a failed write-back, so such a worker loses every attempt. That stays: without the call, the worker cannot know
whether a task has read zeros. No result is wrong, and the tasks run elsewhere.
