# A failed write-back saved zeros as an artifact

- **Found by** a model tester.
- **How it showed:** A thin-provisioned disk failed writes for a second, and the pages of an output were then evicted. The task succeeded, and both copies were 8 MiB of zeros.
  It needs ext4 with `dioread_lock`; with the default options this kernel fails the read.
- **Cause:** The worker read the sandbox's file without asking for its write-back error.
- **Fix:** After reading an output or a log, it calls `sync_file_range` with `SYNC_FILE_RANGE_WAIT_BEFORE`, which reports that error and starts no write. The attempt is then lost.
- **Test:** `NodeDiskFaultIT#outputWhoseWritebackHasFailedIsNotSaved`.
- **Other files:** See `failed-writeback-feeds-zeros-to-task`.
