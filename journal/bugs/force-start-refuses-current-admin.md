# `force-start` refused the current admin and accepted a revoked token

- **Found by:** A model tester.
- **Symptom:** With one replica down and a second restarted, only the revoked token from `init` could end the wait.
- **Cause:** A waiting replica has applied nothing, so it knew only the token in `node.properties`.
- **Fix:** It reads the users from its own snapshot and log, asks the other replicas for theirs, and uses those of the most advanced log
  (`StoredUserLookup`). That also covers an empty or restored disk.
- **Test:** `ReplicaIT#forcedStartAcceptsOnlyTheCurrentAdmin`.
