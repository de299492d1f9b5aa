# An inherited alarm expired unnoticed

**Found by** a model tester. After Perl's `alarm shift; exec @ARGV`, a pause of 13 s saved 1 to 3 of 20 rows.

**Cause.** An alarm was suspected only in a program that imports `alarm` or handles SIGALRM.

**Fix.** At the thaw, a pending SIGALRM or the death of any process in a frozen cgroup disturbs. Counting deaths under SIGSTOP too was wrong: it reran a task whose `sleep` a foreign SIGCONT had let finish. So does the end of the command by SIGALRM after a stop. A shell whose script starts a script with `alarm` and `exec` counts as a clock reader.

**Test.** `DisturbanceTest#alarmOfAnyProgramDisturbsEvenAfterADebuggerHasAttached`.

**Cost.** One read of `status` per process at the thaw of a sampled stop. An alarm that a compiled wrapper passes to a child, and that expires after the thaw, is still missed.
