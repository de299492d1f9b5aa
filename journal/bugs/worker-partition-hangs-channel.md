# A partition between two workers blocked their channel

Found by a model tester. A sender and its receiver ran on two of four workers, and packets were dropped only between those
two. The leader and the idle workers reached both. After 120 s both tasks still waited in `receive`, and the status named no cause.

**Cause.** Only the leader's connection decides whether a worker is live, so neither worker was fenced. `PeerConnections` reconnected
without limit and reported nothing.

**Fix.** Workers report the connections that stay down. The leader believes a report that lasts for the fencing timeout while both
workers keep their sessions. It then avoids one end of the link like a worker with a failing disk, and restarts the task there without
using `retries`, but only if another worker can run it, and at most three times. The status names both workers.

**Test.** `WorkerPartitionIT#runSucceedsAlthoughTheReceiverCannotConnectToItsSender`. Its workers cannot resolve each other's host
names, which needs no network namespace.

**Cost.** The avoided worker stays idle, for up to 10 minutes after the link was last needed, although most tasks could run there.
Keeping only the two ends of a channel apart would need a filter for each task in every placement path of the scheduler.

**Rejected fix.** End the receiver's attempt as `LOST` once its connection to the sender's worker has been down for a minute. This
was judged from the code and not built. Neither existing kind of lost attempt fits:

- With `worker_failed`, the scheduler avoids the receiver's worker for a minute, but the eleventh such attempt fails the task. If no
  other worker reaches the sender, or there is no other worker, a partition of a little over ten minutes would fail a run that now
  succeeds when the partition ends.
- Without `worker_failed`, the retries are unbounded, but nothing keeps the next attempt off the same worker. Each timeout would
  discard the work of the receiver and of the tasks that have consumed its messages, possibly for no gain.
