# A replica with a stalled disk answered neither status queries nor monitoring

- **Found by** a model tester.
- **How it showed:** With one follower's file system frozen, another follower that restarted did not rejoin. After the leader's loss, `/metrics` on the stalled replica hung.
- **Cause:** A status query took the lock that an append holds during `write`. The check of a token asks SOFAJRaft for the leader, under the lock that it holds while it writes a vote.
- **Fix:** `SegmentedLog` publishes its last position and configurations in memory. A replica that cannot get SOFAJRaft's lock within a second knows no leader, so `/readyz` fails.
- **Test:** `StalledReplicaIT`
- **Cost:** A follower starts a virtual thread for each lookup of the leader.
