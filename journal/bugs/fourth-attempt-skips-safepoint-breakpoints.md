# An attempt that deferred pauses hit no safepoint breakpoint

- **Found by** a model fixer, in the documented limits.
- **How it showed:** After three disturbed attempts, a new safepoint breakpoint was acknowledged and never hit.
- **Cause:** The fourth attempt ignored all of them, because each hit disturbs it again.
- **Fix:** A disturbed attempt reports the safepoint breakpoints that it has hit. An attempt that defers pauses passes only those that three such attempts have hit, and evaluates the others even during a deferred pause.
- **Rejected:** If it hit all of them, `continue` would never finish a task that every hit disturbs.
- **Test:** `DisturbedAttemptIT#attemptThatDefersPausesHitsASafepointBreakpoint`, `#attemptThatDefersAPauseHitsABreakpointThatIsSetDuringIt` and `#breakpointThatHasDisturbedThreeAttemptsCannotLivelock`.
- **Cost:** `Termination` and `Assignment` each have a new field.
