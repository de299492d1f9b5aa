# A leader with a stalled disk did not answer a restarted replica

- **Found by:** A model tester.
- **Symptom:** The leader's file system was frozen, and the other two replicas went on. After one of them restarted, the cluster had no leader for as long as the disk was stalled.
- **Cause:** A leader's status included its unsynced entries, for which it asked SOFAJRaft under the node's lock. A read confirmation held that lock while it waited for the log, behind a blocked append.
- **Fix:** A status takes none of SOFAJRaft's locks. The replica records the highest index that it has sent in its term, and reports that. A leader can have counted an acknowledgement only for an entry that it has sent, so the start-up guard is as strict as before.
- **Rejected:** Answering with the stored position after a timeout, which could omit an acknowledged entry. Releasing the log's monitor during a write, which leaves truncations and reads of a stalled disk.
- **Tests:** `StartupGuardTest#admitsFollowerWhileLeaderHoldsItsNodeLock` and `#leaderReportsSentEntriesThatItsDiskLacks`.
- **Cost:** One atomic update for each append request.
