# Large tasks deposed one leader after another

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** Six tasks of 30 MB overflowed the send queues of the log's connections, and the submission failed.
- **Cause:** SOFAJRaft bounds the entries in flight by count, and a record of any size was one entry.
- **Fix:** A record of over 512 KiB is split into parts, which the state machine joins. This covers large results too. Cost: 40 requests in flight instead of 64, and a plan with such a task is committed one chunk at a time.
- **Test:** `LargeRecordTest`
