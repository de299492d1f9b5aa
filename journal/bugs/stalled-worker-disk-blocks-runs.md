# A worker with a stalled disk got tasks and kept them

Found by a model tester. One of three workers had its file system frozen. Four tasks waited for their inputs there, and `nodes` said `ready`.

**Cause.** Only calls to a peer had a stall timeout, and the lease needs no disk.

**Fix.** Every 5 s the worker sets the modification time of its data directory. While that has been blocked for 30 s it asks for no
lease, so it is fenced like a stalled process, and it registers again once the call returns.

**Rejected.** Restarting its attempts as for a partition: the next attempt waits until the worker has reaped the old one, which can
need the disk. A probe with `fsync` would also fence a worker whose disk is only saturated, but this one misses a disk on which only
`fsync` blocks.

**Test.** `StalledDiskIT`.
