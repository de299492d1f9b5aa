# A signal from outside a task failed an observed call

- **Found by:** A model fixer, from a lead that `untracked-signal-fails-observed-call` had left.
- **Symptom:** A program of a Ninja edge had a handler for SIGUSR1 without `SA_RESTART`, and got that signal from a process of the host. Its `access` failed with `EINTR`, and the result was kept.
  The remedy for shells, adding `SA_RESTART` to their handlers, had a fault of its own: a CHLD trap no longer ended dash's `read`, and the edge hung.
- **Cause:** A gap in the listener's IDs shows that a call was interrupted, but neither by what nor whether it was restarted. It counted only if the task itself could cause a signal
  for such a handler.
- **Tried and undone:** Counting a gap whenever there is any such handler. That is nearly every task. Without any pause or outside signal, it discarded 10 of 10
  attempts of a shell loop that starts 300 background jobs, and 1 of 10 of a `timeout` that expired.
- **Wrong guess:** That only a tracer sees each delivery. Every handler that returns to the failed call ends with `rt_sigreturn`, which the filter can report.
- **Rejected without a trial:** Adding `SA_RESTART` to every handler, and failing the blocking calls at `rt_sigreturn` instead. The frame would keep the call's number, but programs
  read their handlers' flags back, and `siginterrupt` could not be told from restoring a saved handler.
- **Fix:** `InterruptedCalls` restarts the call in the signal frame. It replaces the lists of programs, of signals and of the 15 calls that can cause one.
- **Cost:** One round trip for each signal handler that returns.
- **Found by a model tester:** Two failed calls went unnoticed. A nested handler's return consumed the gap, so gaps are now counted for each frame address. And `xor r8d, r8d`
  was decoded as the number of `read`.
- **Limit:** The frame lacks the call's number. Where the code does not show it, the attempt runs again without the filter.
- **Tests:** `ActionCacheIT#signalFromOutsideTheTaskFailsNoObservedCall`; `RootObservationTest#noSignalFailsACall`, `#nestedSignalsFailNoCall`, `#signalsOfAShellFailNoCallAndStillEndItsRead`
  and `#detectsAFailedCallWhoseNumberIsUnknown`.
