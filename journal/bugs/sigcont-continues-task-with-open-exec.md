# SIGCONT continues a task in which `exec` is open (partly open)

- **Found by:** a fixer, as what remained of `frozen-task-executes-after-sigcont`.
- **How it showed:** A frozen task wrote heartbeats after a foreign SIGCONT. If that arrived during a `backtrace`, the run even stayed `frozen`
  afterwards, although the task had gone from 72 to 96 heartbeats.
- **Cause:** A thread has only one tracer, so the worker lifted its hold on every process for the whole session, in case a debugger started.
  After a `backtrace` it stopped the process again without checking whether the stop had lasted.
- **Fix:** The command of `exec` has a seccomp filter for `PTRACE_ATTACH` and `PTRACE_SEIZE`. `DebuggerGate` releases only the process that
  such a request names, and holds it again once it has no tracer. A worker with neither namespaces nor `CAP_SYS_ADMIN` sets `no_new_privs`
  in order to install the filter. After the gdb of a `backtrace`, `GroupStopCheck` checks that every thread returns to its stop by itself
  and has used no CPU time. Otherwise the task is reported as `continued_externally`.
- **Test:** `TruthfulFreezeIT#foreignContinueSignalLetsNoTaskExecuteWhileExecIsOpen`, the same in `UnfilteredExecIT`,
  `DebugTest#workerHoldsAProcessAgainOnceItsDebuggerHasDetached`, `ContinuedInBacktraceIT`. The last also has the test of what is open, and replaces
  `UnfilteredExecIT#taskThatSomethingElseContinuesIsStoppedAgainOrReportedMissing`, whose task can no longer be continued.
- **Cost:** A command of `exec` in a live task cannot install a seccomp listener of its own. Under `no_new_privs`, `sudo` and file capabilities
  have no effect in it, and under Yama those are how an ordinary user's gdb attaches. That cost had ruled the flag out at first.
- **Still open:** Only a signal stop holds a process just before a debugger attaches and just after it detaches. For `backtrace` that
  includes the start of gdb. `GroupStopCheck` does not cover a process that the cgroup freezer holds.
- **Why no order of calls closes that:** The kernel cannot pass a thread from one tracer to another. In an experiment with a counting
  process, SIGCONT had no effect while it was seized, and `PTRACE_ATTACH` and `PTRACE_SEIZE` of a second process both failed with `EPERM`.
  Once it was detached into a signal stop, SIGCONT continued it.
- **Not tried:** The worker could stay the tracer and give gdb a core file. That would close the window of `backtrace`, but not that of
  a user's own debugger.
- **Rejected:** Choosing the cgroup freezer wherever it is available. A worker that is given a cgroup uses it already, an ordinary user
  rarely has another, and gdb cannot attach to a frozen cgroup, so `backtrace` needs the same signal stop there.
