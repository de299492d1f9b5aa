# A replica never rejoined if its peers were replaced while it was down

- **Found by:** A model tester.
- **Symptom:** It waited for the two deleted replicas, while the leader was connected to it.
- **Cause:** As for [an empty replica](empty-replica-stuck-after-replacements.md).
- **Fix:** The same: the start-up guard also asks the sender of any Raft request.
- **Test:** `RaftReplicaTest#replicaRejoinsAfterAllItsKnownPeersWereReplaced`, with a restored disk.
