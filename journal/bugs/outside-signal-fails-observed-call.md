# A signal from outside a task fails an observed call (open)

- **Found by:** A model fixer, from a lead that `untracked-signal-fails-observed-call` had left.
- **Symptom:** A program of a Ninja edge had a handler for SIGUSR1 without `SA_RESTART`, and got that signal from a process of the host. Its `access` failed with `EINTR`, and the result was kept.
- **Cause:** A gap in the listener's IDs shows that a call was interrupted, but neither by what nor whether it was restarted. It counts only if the task itself can cause a signal
  for such a handler. Linux counts no delivered signals.
- **Tried and undone:** Counting a gap whenever there is any such handler. That is nearly every task. Without any pause or outside signal, it discarded 10 of 10
  attempts of a shell loop that starts 300 background jobs, and 1 of 10 of a `timeout` that expired. A stop leaves a gap too, so pauses would rerun compilers.
  The rerun is unobserved, so its result is never reused. That is worse than the bug.
- **Left to try:** Nothing known. Only a tracer of every thread sees each delivery, and then no task could trace its own processes.
- **Test:** `ActionCacheIT#signalFromOutsideTheTaskFailsNoObservedCall`, expected to fail.
