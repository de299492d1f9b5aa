# Overlapping replacements undid each other

- **Found by:** A model tester.
- **Symptom:** Both commands exited with 0, but the replica that the first had removed was a member again.
- **Cause:** The new members were computed before the wait for the replacement, and outside any lock.
- **Fix:** One replacement runs at a time, and computes the members just before it changes them.
- **Test:** `RaftReplicaTest#overlappingReplacementsBothTakeEffect`.
