# A tracer of the task could not attach to a resumed writer (partly open)

- **Found by:** a model tester, in the new tracer and its rules.
- **How it showed:** After a resume, LeakSanitizer reported a false leak, and gdb in a script saved no stack.
- **Cause:** The worker traces a thread until it has completed its blocked write, and a thread has only one tracer.
- **Fix:** Compilers, utilities and shells repeat a short write themselves, so their calls are no longer completed. For other programs the
  completion disturbs if the task's seccomp filter reports a request to attach during it. Without a filter it disturbs if a process can call
  `ptrace`, or if one has ended and a script names a tracer. During the completion the worker also searches every 25 ms for an executable
  that imports `ptrace`, which finds a `gdb` in a Makefile.
- **Cost:** Those searches take up to a tenth of a core for each task with an open completion.
- **Test:** `CompletedCallIT#taskCanAttachADebuggerToItsBlockedWriter`, `#debuggerThatNoScriptNamesCanAttachToABlockedWriter`,
  `InterruptedCallTest#completionBesideAPossibleTracerDisturbs` and `#writerThatRepeatsAShortWriteIsNotTracedAfterTheThaw`
- **Still open:** In a task without a filter, a tracer that no script names and that ends during the completion, if it runs between two
  searches or does not import `ptrace`. `CompletedCallIT#tracerThatImportsNoPtraceCanAttachToABlockedWriter` shows it.
- **Failed attempts:** Counting every program that can start another as a possible tracer, and searching makefiles. Both were
  [undone](short-pause-reruns-make-with-blocked-writer.md).
- **Rejected:** A first fix counted only a thread that ended before its call did. A filter in every task saw
  every tracer, but [made attachments fail](attach-filter-fails-tracer.md). Comparing processes in
  every task reran a script that writes to a shell loop. Code injected into the process would need no tracer, but would change its stack for
  debuggers and unwinders.
- **Left to try:** Nothing known. The injected code was rejected by reasoning, without a prototype.
