# An empty replica never rejoined after its original peers were replaced

- **Found by:** A model tester.
- **Symptom:** It stayed in `starting`, although the leader was connected to it.
- **Cause:** The start-up guard asked only the replicas in `node.properties`.
- **Fix:** It also asks the sender of any Raft request, whose peer ID holds its address. The rule for admission is unchanged. Storing the
  members would not cover a replica that was down during the replacements.
- **Test:** `RaftReplicaTest#replicaRejoinsAfterAllItsKnownPeersWereReplaced`.
