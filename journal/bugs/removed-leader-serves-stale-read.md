# A leader elected in a joint configuration could serve a stale read

- **Found by:** A model reviewer, by reading the code.
- **Symptom:** In a test with real replicas: a leader that was completing its own removal confirmed its leadership while it was cut off.
- **Cause:** SOFAJRaft's read index asks the new members and counts the leader as one of them. Only changes that this process had begun were
  confirmed through the log instead.
- **Fix:** A leader that is not among the last committed members confirms through the log too. One that is among them is safe, since its
  term starts only after the joint entry is committed.
- **Test:** `RaftReplicaTest#leaderThatCompletesItsOwnRemovalDoesNotCountItselfForReads`.
