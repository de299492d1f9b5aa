# A partial freeze truncated a cooperative pipeline

**Found by** a model tester. The gate held the first stage of `timeout 15 generate | write`, the task was never stopped, and 2 of 40 rows were saved.

**Cause.** Only stopped processes were inspected.

**Fix.** As in [pause-holds-safepoint-without-disturbance](pause-holds-safepoint-without-disturbance.md).

**Test.** `DisturbanceTest#heldCallCountsLikeAStop`.
