# A stall turned finished tasks into timeouts

**Found by** a model tester. The worker was stopped for 6 s, and then killed tasks that had exited after 1 s for their timeout of 5 s.

**Cause.** The clock was checked before the exit had been concluded.

**Fix.** `ExecutionClock` excludes a gap between two ticks that exceeds their interval by 1 s. A kill by the watchdog is no longer relabeled as a timeout either.

**Test.** `AttemptTimeoutTest#timeoutExcludesAStallOfTheWorker`.

**Cost.** `elapsed_ms` omits what a task executes during a stall.
