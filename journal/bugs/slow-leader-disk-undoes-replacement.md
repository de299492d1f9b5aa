# With a stalled disk on the leader, a replacement undid an earlier one

- **Found by:** A model tester.
- **Symptom:** Two consecutive commands exited with 0, but the first removed replica was a member again, and `client.json` got the old
  endpoints.
- **Cause:** The members were read from the leader's disk, which can lack an entry that the followers have committed.
- **Fix:** A leader takes them from its Raft node, and the reply lists the members that were committed.
- **Test:** `RaftReplicaTest#replacementFollowsAChangeThatTheLeadersDiskLacks`.
