# A stalled follower kept the leader from being drained

- **Found by** a model tester, at 5adff8b7.
- **How it showed:** Leadership was transferred to that follower every 4 s, in vain.
- **Cause:** The first `ready` replica was always chosen, and `ready` says nothing of its log.
- **Fix:** The candidates are tried in turn, also when an isolated leader gives way.
- **Test:** `LeadershipDrainerTest#transferThatHasFailedIsFollowedByOneToAnotherReplica`
