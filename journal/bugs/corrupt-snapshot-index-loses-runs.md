# One flipped bit in a snapshot's metadata destroyed a saved run

- **Found by:** A model tester.
- **Symptom:** The replica skipped committed entries and was `ready`. As leader it answered 404 for a succeeded run, had its artifacts
  collected, and accepted a revoked token.
- **Cause:** Only the file `state` had a checksum. SOFAJRaft's index, term and members had none.
- **Fix:** The file's entry carries a checksum of those too, and the index must match the directory's name. A snapshot of an earlier release
  has only the second check until the next snapshot replaces it.
- **Test:** `SnapshotVerificationTest#replicaRefusesDamagedMetadata`.
