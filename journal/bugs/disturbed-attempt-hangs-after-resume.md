# A disturbed attempt hung

**Found by** a model tester. A pause expired the `timeout` of a FIFO's writer, and the reader waited for ever.

**Cause.** Only a tracer or a watching parent caused a kill.

**Fix.** Every disturbed attempt is killed. One whose `timeout` has expired is killed even while it is being debugged. `DisturbanceTest#timerDisturbsOnlyIfItExpires` now also accepts that kill as the command's end.

**Test.** `DisturbanceTest#disturbedCommandIsKilledUnlessItIsKept`.
