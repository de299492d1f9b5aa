# A copy of a worker's directory caused a false `frozen`

- **Found by:** A model tester.
- **Symptom:** While a worker was stalled, a copy of its directory joined at once. Attempt 2 started, and `pause` answered `frozen` while
  attempt 1 executed.
- **Cause:** An equal machine ID counted as proof that the new incarnation had killed its predecessor's tasks, but that ID is in
  `node.properties`.
- **Fix:** A new incarnation replaces an unfenced one only with the same host, boot ID, PID namespace, user, data path and directory inode
  (`StorageIdentity`). Any other waits for the fence.
- **Test:** `WorkerIdentityIT#copyOfAWorkerDirectoryJoinsOnlyAfterTheFence`.
- **Cost:** After a reboot, a new container, a move or the upgrade to this release, a worker joins no earlier than 15 s after its
  predecessor was last heard, or the leader was elected.
