# A leader's corrupt snapshot halted every follower that needed it

- **Found by:** A model tester.
- **Symptom:** The follower replaced its own data with the corrupt file and exited, again at each start, while the leader stayed `ready`.
- **Cause:** The sender verified nothing, and the receiver only after it had installed the file.
- **Fix:** A copy is verified before it replaces its predecessor (`VerifiedSnapshotStorage`). The leader verifies a snapshot that is asked
  for, and writes a new one from memory if it is damaged (`SnapshotRepairer`). Returning false from the writer's `sync` was tried first:
  SOFAJRaft takes that for a disk error and halts the follower.
- **Test:** `SnapshotVerificationTest#followerCatchesUpFromALeaderWhoseSnapshotIsDamaged`.
- **Cost:** Each snapshot is read once more when it is written, and once more on each side of a transfer.
