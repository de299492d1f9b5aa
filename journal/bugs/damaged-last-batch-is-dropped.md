# Damage in the last batch of the log counted as a torn write

- **Found by:** A model reviewer, by reading the code.
- **Symptom:** In a unit test: an acknowledged batch with one changed byte was dropped silently. A single replica has no other copy of it.
- **Cause:** Only a later batch showed that a batch had been synced.
- **Fix:** After each sync a marker is written, which the next batch overwrites. It needs no sync, and earlier releases read it as a torn
  tail. A separate file with the synced index was rejected: a backup of a running replica could then be refused.
- **Test:** `SegmentedLogTest#refusesCorruptionInLastSyncedBatch`. `dropsRestOfLastBatchAfterUnwrittenSector` now removes the marker, which
  an interrupted sync never writes.
- **Cost:** One write of 20 bytes per batch. A replica with such damage stops even if others have the batch.
