# SIGCONT continues a task in which `exec` is open (partly open)

- **Found by:** a fixer, as what remained of `frozen-task-executes-after-sigcont`.
- **How it showed:** A frozen task wrote heartbeats after a foreign SIGCONT.
- **Cause:** A thread has only one tracer, so the worker lifted its hold on every process for the whole session, in case a debugger started.
- **Fix:** The command of `exec` has a seccomp filter for `PTRACE_ATTACH` and `PTRACE_SEIZE`. `DebuggerGate` releases only the process that
  such a request names, and holds it again once it has no tracer.
- **Test:** `TruthfulFreezeIT#foreignContinueSignalLetsNoTaskExecuteWhileExecIsOpen`,
  `DebugTest#workerHoldsAProcessAgainOnceItsDebuggerHasDetached`; `UnfilteredExecIT` for what is open
- **Cost:** A command of `exec` in a live task cannot install a seccomp listener of its own.
- **Still open:** The kernel cannot pass a thread from one tracer to another, so only a signal stop holds a process just before a debugger
  attaches and just after it detaches. For `backtrace` that includes the start of gdb. A worker without namespaces and without root may
  install no filter, and lifts the hold for the whole session.
- **Rejected:** `no_new_privs`, with which any worker could install the filter. It disables `sudo` and file capabilities in the command of
  `exec`, which are how an ordinary user's gdb attaches under Yama, and would leave the window around each attachment.
- **Also rejected:** Choosing the cgroup freezer wherever it is available. A worker that is given a cgroup uses it already, an ordinary user
  rarely has another, and gdb cannot attach to a frozen cgroup, so `backtrace` needs the same signal stop there.
