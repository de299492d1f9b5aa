# A second start counted a blob whose fsync had failed at the first

- **Found by:** a review, and then reproduced.
- **How it showed:** A store was restored from an unsynced copy onto a failing disk. The first start reported the pin as damaged, and the next one as intact, although its pages had never been written.
- **Cause:** The kernel reports a failed write-back once, and only the process that had received the error knew of it.
- **Fix:** The first start sets the file's sticky bit, which needs no free space and which earlier releases ignore. A pin or the scrubber copies such a file. An output with that bit is no longer linked into the store.
  Dropping the cached pages was rejected, because they may be the last intact copy.
- **Test:** `BlobStoreDiskFaultIT#secondStartDoesNotVouchForABlobWhoseFsyncFailedAtTheFirst`
