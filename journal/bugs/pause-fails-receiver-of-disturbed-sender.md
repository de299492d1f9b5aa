# A disturbed sender failed its receiver

**Found by** a model tester. A pause expired a test's `timeout`, the sender reported that, and the receiver failed the run.

**Cause.** A disturbed attempt ran to its end, and its messages were delivered.

**Fix.** It is killed instead of thawed, or when its timer expires. The gate opens only after the thaw, and each send first checks the verdict. During a step, and while safepoint breakpoints are set, it still goes on: see [the reasons](../frozen-time.md#adding-delays-up).

**Test.** `DisturbedAttemptIT#disturbedSenderNeitherFailsItsReceiverNorWaitsForIt`, `HeldCallTest#disturbedSenderReachesNoReceiver`.

**Cost.** The gate opens one thread handoff later.
