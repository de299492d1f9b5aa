# An emptied replica accepted `force-start` from the revoked initial token

- **Found by:** A model tester.
- **Symptom:** A replica with an empty `data/` that reached no peer accepted the revoked token of `init`. The override lasted, so it joined as soon as one peer answered.
- **Cause:** No log at all was treated as a log in which the initial token had never been replaced.
- **Fix:** Without any log, every token is refused with 503 and the reason for the wait. An override cannot admit such a replica before a peer with a log answers, and the command works from then on. A new cluster has the entry that `init` wrote.
- **Test:** `ReplicaIT#replicaThatReachesNoLogAcceptsNoForcedStart`.
- **Limit:** A replica that reaches only logs from before a revocation still accepts that token.
