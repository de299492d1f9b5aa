# A signal that the worker did not track failed an observed call

- **Found by:** a model reviewer, from a limit in the documents.
- **How it showed:** In an observed task, `access` failed with `EINTR`, and the result was kept. The program had a handler without
  `SA_RESTART` for SIGPIPE, SIGTSTP, SIGABRT or SIGURG, or got SIGUSR1 from a timer, SIGUSR2 from `F_SETSIG` or SIGINT from a terminal.
- **Cause:** An interrupted call counted only for a list of signals, six of them only if a `kill` had sent them.
- **Fix:** The filter reports the handlers of all signals. Those that the kernel does not send unasked count once the task sends or requests
  them. A signal that a thread sends to itself does not, so that `abort` reruns no compiler.
- **Cost:** 18 further signals whose `sigaction` waits for the worker. A program with a pseudo-terminal and Python's handler for SIGINT
  runs again, unobserved, if any of its task's calls was interrupted.
- **Test:** `RootObservationTest#detectsACallThatAnySignalHasFailed` and `#signalThatAThreadRaisesItselfFailsNoCall`
- **Not covered:** `outside-signal-fails-observed-call`. See also `clone-exit-signal-fails-observed-call`.
