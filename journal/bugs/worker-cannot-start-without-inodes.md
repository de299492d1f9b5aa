# A worker could not start on a disk without free inodes

- **Found by:** A model tester.
- **Symptom:** Each start failed to create the directories of its trial overlay.
- **Cause:** `StartupReserve` held blocks, but only one inode.
- **Fix:** It also holds 64 empty files.
- **Test:** `FullWorkerIT#workerStartsWithoutFreeInodes`.
