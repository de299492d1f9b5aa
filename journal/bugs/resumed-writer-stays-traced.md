# A tracer of the task cannot attach to a resumed writer (partly open)

- **Found by:** a model tester, in the new tracer and its rules.
- **How it showed:** After a resume, LeakSanitizer reported a false leak, and gdb in a script saved no stack.
- **Cause:** The worker traces a thread until it has completed its blocked write, and a thread has only one tracer.
- **Fix:** The worker cannot see a refused attachment. It now counts a thread that ends before its call is complete as a disturbance, which
  covers a leak check at exit and a debugger that is followed by a kill other than SIGKILL.
- **Test:** `InterruptedCallTest#threadThatEndsBeforeItsCallIsCompletedDisturbs`; `CompletedCallIT` for what is open
- **Cost and limits:** Still open: a script that attaches to the writer, and then lets it finish or sends SIGKILL. Counting every completion
  as a disturbance would rerun compilers in pipelines. Completing the call without a tracer needs code inside the process, which has not
  been tried.
