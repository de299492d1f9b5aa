# `replica replace` succeeded before the new replica had the log

- **Found by:** A model tester.
- **Symptom:** The new replica ran out of disk space, and `replace` still removed a healthy one and exited with 0.
- **Cause:** SOFAJRaft counts a member as caught up within 1,000 entries, which a short log satisfies at once.
- **Fix:** The margin is the number of entries appended since the change began, so the new member needs all earlier ones. A fixed margin of
  0 was rejected because a busy leader might never meet it.
- **Test:** `RaftReplicaTest#replacementFailsIfTheNewReplicaStopsBeforeItHasTheLog`.
