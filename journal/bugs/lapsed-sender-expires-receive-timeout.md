# A sender that a lapsed lease had stopped expired `receive(timeout=)`

Noted by a model tester from the code. A worker without a lease sent no freeze notice, so a receiver's timeout advanced from the
sender's stop until its fence or its return.

**Fix.** A notice carries no message, so it needs no lease.

**Test.** `HeldCallTest#receiveTimeoutExcludesTheTimeForWhichALapsedLeaseHasStoppedTheSender`.
