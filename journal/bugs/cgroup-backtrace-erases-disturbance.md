# A backtrace erased a disturbance

**Found by** a model tester. An alarm killed a frozen process, a backtrace followed, and 2 or 3 of 20 rows were saved.

**Cause.** Each inspection replaced the findings of the one before.

**Fix.** Findings are merged, and kept when something continues a process.

**Test.** `DisturbanceTest#alarmOfAnyProgramDisturbsEvenAfterADebuggerHasAttached`.
