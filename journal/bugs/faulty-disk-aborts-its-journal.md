# The faulty disk of the tests became read-only

- **Found by** CI, in one run of `NodeDiskFaultIT#taskRunsAgainAfterAFailedFsyncOfItsOutput`. It is a fault of the fixture.
- **How it showed:** The kernel logged "lost async page write" and aborted the journal. One of two workers stayed read-only, so the run correctly waited for a second copy.
- **Cause:** `FaultyDisk.failWriteback` failed every free block, including those of directories created during the fault. The `syncfs` of `WritebackMonitor` writes these.
  Without the product, `mkdir` and `sync -f` during the fault left the disk read-only in 8 of 8 tries, and `mkdir` without `sync -f` in 0 of 3.
- **Fix:** 128 isolated free blocks keep their backing, and ext4 picks them for directories. The disk then stayed writable in 5 of 5 tries, and all 20 fsyncs of file data failed.
- **Test:** `BlobStoreDiskFaultIT#pinSucceedsAfterANewDirectoryIsSyncedDuringTheFault`.
- **Failed attempt:** Backing the first 512 free blocks. ext4 appended the Raft log there, so its fsync succeeded.
- **Limit:** The fix relies on ext4's allocator. More than 128 new directory blocks, or a new extent tree block, can still fail during the fault.
