# After a restart, a worker with 30% free space saved nothing

- **Found by:** A model tester.
- **Symptom:** Small files took 70% of a disk. After a restart of its worker, a run with an output of 2 bytes stayed in `save`, and the worker
  refilled its disk every second.
- **Cause:** The first pin after a start needs a rewrite of the pin log, which wrote the extents and a second log beside the first. By reading, the
  rewrite also dropped a blob that was read from the log and had lost its last pin while a reader had reserved it.
- **Fix:** The rewrite checks its space first, and the blobs are read from the old log and then from the new one. The extents follow as far as the
  headroom permits. A start therefore
  needs the size that retention counts, and no more.
- **Test:** `BlobStoreDiskFaultIT#pinsAfterARestartWithSmallBlobsOnMoreThanAThirdOfTheDisk`, `#aRewriteKeepsAReservedBlobWhoseLastPinIsRemoved`. The
  tester's script can no longer be set up: retention now sees the real size, and refuses its submissions before 70%.
  With half as many runs, and another file on half of each disk, the script fails on 5adff8b7 and passes now.
- **Cost:** A blob without an extent has one local copy, so a corrupt record is repaired from the other machine.
  If other data takes the space of missing extents, the first pin after a start waits until the live size of the log is free.
