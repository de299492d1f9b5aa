# A worker without a reserve could not start on a full disk

- **Found by:** A model fixer, from a lead that `worker-cannot-start-on-full-disk` had left.
- **Symptom:** On a full ext4 disk without `startup-reserve`, which the first two releases did not write, each start exited with "cannot determine whether this machine permits overlay mounts".
- **Cause:** The trial mount needs blocks, and any failure but a refusal ended the start.
- **Fix:** If the trial fails while less than 2 MiB is free, the worker assumes that overlays work. Empty data directories of both releases, on a full disk, then started.
- **Test:** `FullWorkerIT#workerWithoutAStartupReserveStartsOnAFullDisk`.
- **Cost:** If that machine also refuses overlays, the worker gets Ninja tasks until its next start, and they fail with the error of the mount.
