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

## With every kind of client

**Question.** Do the promises also hold with replays, duplicates, lazy inputs, growing runs, gdb and long freezes? Twelve machines at commit b10f13d8: three replicas, eight two-core workers and the driver, for 400 s.

```sh
testing/faults/run drive random --seed 43 --clients 3 --ninja-clients 1 --dyndep-clients 1 --fan-in-clients 1 --early-start-clients 1 --reuse-clients 3 --frozen-restart-clients 3 \
  --replay-clients 2 --speculating-clients 2 --lazy-input-clients 2 --growing-clients 2 --gdb-clients 2 --long-pause-ms 35000 --slowed MACHINE,MACHINE
```

| | Count |
| --- | --- |
| Power loss of one worker; of all workers; of one replica; of all replicas | 4; 1; 1; 1 |
| A worker cut off for 20 s; a replica cut off one way; a replica suspended | 2; 2; 2 |
| A slow disk for 20 s; a throttled worker | 3; 1 |
| Runs; attempts; verified artifacts; verified logs | 231; 14,037; 12,276; 3,007 |
| Frozen epochs; pauses of over 30 s; restarts; messages | 2,082; 49; 487; 108,395 |
| gdb sessions; appends; channels continued by a replay; cached or restored Ninja outputs | 120; 704; 5; 3,826 |

**P1 to P6 held, but the checker failed with four reports of needless work.** The run was not repeated, and the checker was not changed. These machines had no Bazel.

- Three attempts were duplicated without an injected delay. All were on one machine, 30 and 76 s after it had returned from a power loss. No counters show whether it was really slow.
- One task of a gdb client ran again with "stopped for 0.000 s, and the clocks of sh cannot be stopped: its vDSO is not patched", about 10 s after all workers had lost power. The cause was not found.
