# A `before` breakpoint missed a task that had not started

- **Found by:** a model tester.
- **How it showed:** A pause arrived during a launch. `inspect` showed `not_started`, a `before` breakpoint was installed, and after the
  resume the command executed without a hit.
- **Cause:** The attempt evaluated `before` once, when it began to create its sandbox, although only the first thaw starts the command.
  The stage in the cut changed at a third instant, on another thread.
- **Fix:** The attempt stays LAUNCHING until it may advance and has evaluated `before` again. One transition then requests the first
  thaw and changes the cut's stage, so `not_started` means that a `before` breakpoint still applies.
- **Test:** `AttemptTimeoutTest#beforeBreakpointThatWasSetDuringTheLaunchHoldsTheCommandAndItsTimeout`
- **Limit:** A task is `executing` from that request on, also while its sandbox's setup is ending.
