# Two running replicas of three have no leader (open)

- **Found by** a model tester, at 897d5b6f.
- **How it shows:** One replica is down, and a second one restarts. There is no leader until the first returns or an administrator runs `replica force-start`.
- **Cause:** The start-up guard. Call the restarted replica B, the missing one C and the survivor A.
- **Why a crash cannot be handled:** Compare two histories. In one, B crashes and restarts. In the other, A is cut off, B and C commit
  an entry, B's disk is restored to its earlier content, and A returns. A's memory and B's disk are identical in both, so a rule that elects
  a leader in the first loses a committed entry in the second.
- **Rejected for a clean stop, on paper:** B could leave its final term and log position with A, for one use. Every later start of B asks A,
  except after `force-start`. So a forced start while A is cut off, followed by a restored disk, would let an old disk vote, which the guard prevents today.
- **Test:** `ReplicaIT#twoOfThreeReplicasElectALeaderAfterACleanRestart`, expected to fail. Five replicas avoid the wait.
