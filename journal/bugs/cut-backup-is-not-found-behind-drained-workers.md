# A cut backup is not found behind drained workers

Found by a model tester. With six drained workers between a dead worker and the holder of its backup, the cut was
`part_unreadable`.

**Cause.** Workers choose peers on a ring without drained and disconnected workers. The coordinator asked six successors on a ring
with them.

**Fix.** If the successors do not have a lost owner's part or messages, the coordinator asks every reachable worker.

**Test.** `InspectorTest#findsBackupAnywhereOnTheRing`.

**Cost.** Reading a cut with a part that is really lost calls every worker once.
