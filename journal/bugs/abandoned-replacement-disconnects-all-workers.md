# After an aborted replacement, every worker disconnected from the leader

- **Found by:** A model tester.
- **Symptom:** All replicas were `ready` and all workers `unreachable`. They had removed the leader from their `node.properties`.
- **Cause:** A replica announced the uncommitted members on its disk at its start, and not again after that entry was discarded. Workers
  keep only what the leader lists.
- **Fix:** A replica announces the members again when its leadership starts, before it offers a session.
- **Test:** `RaftReplicaTest#newLeaderReportsTheMembersAlthoughNoChangeWasCommitted`.
