# A worker that reached no other worker blocked every run

Found by a model tester. One of three workers reached only the coordinator. Its tasks stayed in `waiting_on: save`, and it got more.

**Cause.** A save is retried without a bound, and the leader never learned of the failures.

**Fix.** A failed transfer makes the worker connect to all of its peers, and report that it is isolated if none answers. As in
`worker-partition-hangs-channel.md`, the leader then avoids it and restarts its attempts that wait for other workers.

**Test.** `WorkerPartitionIT#taskLeavesAWorkerThatCannotSaveOnAnyPeer`.

**Not covered.** Such a worker still counts as a holder. If the other copy is lost too, consumers wait for the end of the partition.
