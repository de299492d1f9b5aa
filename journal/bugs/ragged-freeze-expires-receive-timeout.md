# A frozen sender expired the timeout of a cut-off receiver

**Found by** a model tester. The receiver's worker was cut off within its lease while the run was paused. `receive(4)` timed out, and 4 of 100 rows were saved.

**Cause.** The timeout excluded only the time for which the receiver's own gate was closed.

**Fix.** A sender's worker tells each puller when its gate has been closed for 0.2 s, and when it opens. Timeouts stand still while a sender is frozen, and the waiting call counts as a delay. A receiver whose gate is open asks again every 0.5 s and forgets a sender after three unanswered probes, so a failed sender suspends nothing. Rerunning every receiver that had a timeout during a gap in its contact with the leader was rejected: it reruns pollers, and misses a late resume.

**Test.** `HeldCallTest#receiveTimeoutExcludesTheTimeForWhichOnlyTheSenderIsFrozen`.

**Cost.** Two more frames per open channel in each pause of over 0.2 s.
