# A tracer of the task could not attach to a resumed writer (partly open)

- **Found by:** a model tester, in the new tracer and its rules.
- **How it showed:** After a resume, LeakSanitizer reported a false leak, and gdb in a script saved no stack.
- **Cause:** The worker traces a thread until it has completed its blocked write, and a thread has only one tracer.
- **Fix:** Compilers, utilities and shells repeat a short write themselves, so their calls are no longer completed. For other programs the
  completion disturbs if the task's seccomp filter reports a request to attach during it. Without a filter it disturbs if a process can call
  `ptrace`, or if one has ended, unless the worker has examined every program that the command can start and found no tracer. It searches
  makefiles too. `eval` and any program that can start another, other than a standard tool, rule that out, except for the blocked writer itself if it has one thread and no child.
- **Cost:** Such a task runs again if a pause finds a program other than a standard tool in a partial write, and any process ends before
  that write does.
- **Test:** `CompletedCallIT#taskCanAttachADebuggerToItsBlockedWriter` and `#debuggerThatNoScriptNamesCanAttachToABlockedWriter`,
  `InterruptedCallTest#completionBesideAPossibleTracerDisturbs` and `#writerThatRepeatsAShortWriteIsNotTracedAfterTheThaw`
- **Still open:** A tracer that a recipe starts, and that neither the makefile nor a script of its recipes names. Counting every `make` as a
  possible tracer covered it, but [reran plain builds](short-pause-reruns-make-with-blocked-writer.md).
  `CompletedCallIT#debuggerThatNoMakefileNamesCanAttachToABlockedWriter` shows it.
- **Rejected:** A first fix counted only a thread that ended before its call did. A second searched the scripts for the names of tracers, and
  missed one in a Makefile. A filter in every task saw that, but [made attachments fail](attach-filter-fails-tracer.md). Comparing processes in
  every task reran a script that writes to a shell loop. Code injected into the process would need no tracer, but would change its stack for
  debuggers and unwinders.
