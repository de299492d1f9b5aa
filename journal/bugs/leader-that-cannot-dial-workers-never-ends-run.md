# A leader that could not connect to the workers never ended a run

Found by a model tester. Connections that the leader opened to the workers were dropped. Every task succeeded, and the run stayed `running`.

**Cause.** The confirmation of outputs needs such a connection, and `IsolationMonitor` counted only sessions, which the workers open.

**Fix.** Every 3 s the leader pings five workers on different machines. If at most half answer, four times in a row, and most answer a
follower, it transfers leadership there. If no replica can connect, the run waits.

**Test.** `LeaderPartitionIT`.
