# A shared disk counted once for each worker

- **Found by:** A model tester.
- **Symptom:** With three workers per disk, nothing was deleted or refused at 84%, and the next run failed.
- **Cause:** The capacity was summed per worker.
- **Fix:** A registration identifies its file system by advertised host, boot ID and device number, and each counts once. The host is
  included because clones of a running virtual machine share the other two, and too low a capacity would delete runs.
- **Test:** `DiskUsageTest#countsASharedFileSystemOnce`.
