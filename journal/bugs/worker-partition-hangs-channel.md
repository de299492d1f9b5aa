# A partition between two workers blocks their channel

Found by a model tester. **Open.** A sender and its receiver ran on two of four workers, and packets were dropped only between those
two. The leader and the idle workers reached both. After 120 s both tasks still waited in `receive`, and the status named no cause.

**Cause.** Only the leader's connection decides whether a worker is live, so neither worker is fenced. `PeerConnections` reconnects
without limit and reports nothing, and a pull of `LogPuller` has no timeout. The pulls are repeated when a connection opens, so the
run waits for as long as the partition lasts.

**Test.** `WorkerPartitionIT`, marked as the known issue `worker-partition-hangs-channel`. Its two workers cannot resolve each
other's host names, which needs no network namespace.

**Rejected fix.** End the receiver's attempt as `LOST` once its connection to the sender's worker has been down for a minute. This
was judged from the code and not built. Neither existing kind of lost attempt fits:

- With `worker_failed`, the scheduler avoids the receiver's worker for a minute, but the eleventh such attempt fails the task. If no
  other worker reaches the sender, or there is no other worker, a partition of a little over ten minutes would fail a run that now
  succeeds when the partition ends.
- Without `worker_failed`, the retries are unbounded, but nothing keeps the next attempt off the same worker. Each timeout would
  discard the work of the receiver and of the tasks that have consumed its messages, possibly for no gain.

**Design of a fix.** The leader has to decide, because only it knows whether a move can help.

1. A worker reports the peers to which a needed channel connection has been down for a timeout well above the fencing time, and
   withdraws the report when the connection opens. The leader keeps the pairs in memory.
2. Placement keeps the two ends of a channel off a reported pair.
3. If a receiver waits in `receive` across such a pair in a running run, and a placement without one exists, the leader restarts the
   receiver without using `retries`, as `DeadlockResolver` does. If no worker reaches the sender, it restarts the sender.
4. Otherwise the run waits, and the status names the two workers.
