# A pause stopped the timeout of a cooperative task that was still executing

- **Found by** a model tester.
- **How it showed:** A cooperative task with `timeout: 6s` worked for 15 s between two safepoints. With a pause in that time the run succeeded, with `elapsed_ms` of 1,200.
- **Cause:** The attempt's clock stopped when the pause arrived, although the task executes until its next safepoint.
- **Fix:** The clock runs, and the timeout applies, until the processes are stopped or the pause holds one of the task's calls. From then on the rest of the task may be waiting for that call.
- **Cost:** A hung cooperative task is killed at its timeout even in a pause, unless a `timeout` breakpoint holds it.
- **Test:** `RetryAndTimeoutIT#cooperativeTaskThatRunsOnInAPauseKeepsItsTimeout`. `#timeoutOfACooperativeTaskExcludesTheTimeOfAHeldCall` guards the exception, and also passed before.
