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
- **Tried outside the worker:** A Python prototype stayed the tracer, wrote a core file from the registers and `/proc/PID/mem`, and gave that to gdb. It got the stacks of Python
  and of a JVM, and a SIGCONT continued neither. The file holds all readable memory: 16 MiB in 0.1 s, and 341 MiB in 0.5 s for an idle JVM.
- **Left to try:** Building that into `backtrace`. It was not, because each backtrace would need the process's size in memory or on disk, and a core file has no thread names.
  Starting the gdb of `backtrace` behind `DebuggerGate` would only shorten the window, and was not built either. Neither helps a user's own debugger, for which no fix exists.
- **Rejected:** Choosing the cgroup freezer wherever it is available. A worker that is given a cgroup uses it already, an ordinary user
  rarely has another, and gdb cannot attach to a frozen cgroup, so `backtrace` needs the same signal stop there.
- **A backtrace that failed:** The report of such a continuation voids the stop's confirmation for a few milliseconds. The backtrace's next tool (`py-spy`, or gdb for the next process) was
  refused then, and the whole command failed with "the task is not frozen in mid-execution". `ContinuedInBacktraceIT` saw that in two full test runs. `TracingHold` now waits for the new
  confirmation. `DebugTest#debuggerMayAttachWhileAContinuedTaskIsBeingStoppedAgain` failed in all four kinds of sandbox without that.
