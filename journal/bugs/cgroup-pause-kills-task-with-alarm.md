# An alarm in a frozen cgroup failed the run

**Found by** a model tester. A pause of 12 s let `alarm(10)` kill the frozen main process, and the run failed.

**Cause.** The findings of a stop that never ended were dropped.

**Fix.** The end of the command by SIGALRM after a stop, or by any signal during a stop that has found a timer, disturbs.

**Test.** `DisturbanceTest#alarmOfAnyProgramDisturbsEvenAfterADebuggerHasAttached`.
