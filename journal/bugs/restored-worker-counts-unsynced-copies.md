# A restored worker counted copies that were not on its disk

- **Found by:** A model tester, from the code. It was then reproduced with `cp -a` onto ext4, and a shutdown of that file system a second after the worker was ready.
- **Symptom:** The saved file had 0 bytes after the power loss. So had `cluster-id`, and the worker refused to start. In another run `blobs/VERSION` held NUL bytes, with the same effect.
- **Cause:** A start assumed that an earlier start had synced the files that it found. The pin log was synced only by its rewrite, which needs free space.
- **Fix:** A start syncs every pinned large blob, their directory, the pin log, `VERSION` and `cluster-id`. A pin whose sync fails is reported as damaged until the scrubber has copied the blob or rewritten the log. A `cluster-id` or `VERSION` that is empty or has only NUL bytes counts as absent.
- **Rejected:** `syncfs`, which waits for the dirty pages of every other program.
- **Tests:** `BlobStoreDiskFaultIT#pinsOfARestoredStoreSurviveAPowerLoss`, `WorkerIdentityIT#workerStartsWithAnEmptyClusterIdFile`.
- **Cost:** One fsync for each pinned large blob at every start, 16 at a time. After a restore, the start waits until the copy is written.
