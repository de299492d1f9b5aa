# A replacement that knew no running member never became ready

- **Found by** a model tester.
- **How it showed:** A lead from the code, reproduced with replicas in one process. The replacement's configuration named only a stopped replica, as one does that is prepared
  from a stopped replica whose peers were all replaced. `replica replace` failed with "is not ready; start it first".
- **Cause:** The leader sends no Raft request before the replacement takes part, and only those requests told the start-up guard of other members.
- **Fix:** The leader's status query names the leader, which the guard then queries too. Its rule for admission is unchanged.
- **Test:** `RaftReplicaTest.replacementThatKnowsNoRunningMemberJoins`
