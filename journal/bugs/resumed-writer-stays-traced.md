# A tracer of the task could not attach to a resumed writer

- **Found by:** a model tester, in the new tracer and its rules.
- **How it showed:** After a resume, LeakSanitizer reported a false leak, and gdb in a script saved no stack.
- **Cause:** The worker traces a thread until it has completed its blocked write, and a thread has only one tracer.
- **Fix:** Compilers, utilities and shells repeat a short write themselves, so their calls are no longer completed. For other programs the
  completion disturbs if the task's seccomp filter reports a request to attach during it. Without a filter it disturbs unless no tracer can
  have existed: no process has ended, and none can call `ptrace`.
- **Test:** `CompletedCallIT#taskCanAttachADebuggerToItsBlockedWriter`, `InterruptedCallTest#completionBesideAPossibleTracerDisturbs` and
  `#writerThatRepeatsAShortWriteIsNotTracedAfterTheThaw`
- **Cost and limits:** Without a filter, Python, Perl or a C program that is blocked in a partial write runs again if another process of its
  task ends before that write does. The calls of `dd` and `unzip` are then completed without a check, because a pause must not rerun them.
- **Rejected:** A first fix counted only a thread that ended before its call did. Comparing processes in every task reran a script that
  writes to a shell loop. Code injected into the process would need no tracer, but would change its stack for debuggers and unwinders.
