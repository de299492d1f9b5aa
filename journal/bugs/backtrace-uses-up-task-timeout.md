# A backtrace used up a task's timeout

**Found by** a model tester. A resume waited for gdb, and the task exceeded its timeout while it was still stopped.

**Cause.** The clock started with the request for the thaw.

**Fix.** The clock starts, and the gate opens, once the sandbox reports the thaw.

**Test.** `AttemptTimeoutTest#timeoutAndGateWaitForAPostponedThaw`.
