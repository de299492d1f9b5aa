# A signal from outside a task fails an observed call (open)

- **Found by:** A model fixer, from a lead that `untracked-signal-fails-observed-call` had left.
- **Symptom:** A program of a Ninja edge had a handler for SIGUSR1 without `SA_RESTART`, and got that signal from a process of the host. Its `access` failed with `EINTR`, and the result was kept.
- **Cause:** A gap in the listener's IDs shows that a call was interrupted, but neither by what nor whether it was restarted. It counts only if the task itself can cause a signal
  for such a handler. Linux counts no delivered signals.
- **Tried and undone:** Counting a gap whenever there is any such handler. That is nearly every task. Without any pause or outside signal, it discarded 10 of 10
  attempts of a shell loop that starts 300 background jobs, and 1 of 10 of a `timeout` that expired. A stop leaves a gap too, so pauses would rerun compilers.
  The rerun is unobserved, so its result is never reused. That is worse than the bug.
- **A second way to the same result:** The kernel can fail a call with `EINTR` although it has accepted the worker's answer, which leaves no gap. A C program with a listener of its own
  saw that for 2 of 19,620 interrupted calls (Linux 7.3). It is the likely reason why `RootObservationTest#detectsACallThatAnySignalHasFailed` failed once at a load of over 100 on 32 cores.
  400 repetitions of that case passed.
- **Tried for that:** With `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` the same program saw 0 of 13,859, too few to tell. Calls that the listener had not yet received still failed.
  The flag makes a stop wait for the worker's handler, which [the design](../read-observation.md) rules out, so it was not adopted.
- **Left to try:** Nothing known. Only a tracer of every thread sees each delivery, and then no task could trace its own processes.
- **Test:** `ActionCacheIT#signalFromOutsideTheTaskFailsNoObservedCall`, expected to fail.
