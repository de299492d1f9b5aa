# A replica kept a stripe that the command had changed

- **Found by:** a model tester.
- **How it showed:** A change that keeps CRC-32 and CRC-32C left the peer with other bytes than the digest's.
- **Cause:** Outputs were sent while the command ran, and compared by CRCs only.
- **Fix:** Early replication and `BlobChecksum` are deleted. Every transfer and read is verified by SHA-256. Cost: the transfer no longer overlaps the command, and each hop hashes its bytes (not measured).
- **Test:** `DamagedCopiesTest#detectsAChangeThatKeepsBothCrcs`, `BundleSaveTest#refusesABlobThatDiffersFromItsDigest`. `EarlyOfferTest`, `BlobVerifierTest` and `WatchedOutputTest` went with their code, and `EarlyReplicationIT` became `UnsavedOutputsIT`.
