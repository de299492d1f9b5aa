# A Btrfs without space for metadata saved an incomplete output

- **Found by** a model tester.
- **How it showed:** For seconds every write failed with `ENOSPC` while `statvfs` reported 70 MiB as free. A task that ignored that succeeded with none of its 200 files.
- **Cause:** The worker knew only the numbers of `statvfs`, which do not show a quota either.
- **Fix:** While it has attempts, the worker creates, writes and deletes a file of one byte at its checks, at most every 100 ms. If that lacks space, the disk counts as full and as low on space.
  A shortage between two probes, or one that leaves room for the probe, goes unnoticed like that of `foreign-allocation-hides-full-disk`.
- **Test:** `NodeDiskFaultIT#resultIsDiscardedIfTheWorkersOwnWriteHasLackedSpace`, which fails the probe with `/dev/full` and so needs no Btrfs.
