# Replicas of two versions disagreed about a deletion

- **Found by** a model tester, in the fix of [clock-error-at-start-deletes-runs](clock-error-at-start-deletes-runs.md).
- **How it showed:** In a rolling upgrade from 73938d50, an old replica refused a committed deletion, and the run returned after a failover.
- **Cause:** New fields changed the effect of records, but the versions had not been raised, so old and new nodes worked side by side.
- **Fix:** The log entry and the snapshot have version 4, and the protocol has version 5. Records of earlier versions lack those fields and keep their effect.
- **Cost:** The upgrade stops every node, as that from either release does.
- **Tests:** The existing tests of a refused version cover the mechanism. No test holds two builds.
