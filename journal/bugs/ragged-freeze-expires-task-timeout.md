# A partial freeze expired the `timeout` of a receiver

Found by a model tester. The receiver's worker missed a pause for 7.5 s, during which the receiver waited for its frozen sender. It
exceeded `timeout: 8s`, and the run failed.

**Cause.** Only the timeout of `receive` excluded the time for which a sender was frozen.

**Fix.** The task's `timeout` excludes it too, except during a step, in which every sender is frozen.

**Test.** `AttemptTimeoutTest#timeoutExcludesTheTimeForWhichASenderWasFrozen`, `HeldCallTest#frozenTimePassesThroughARelay`.
