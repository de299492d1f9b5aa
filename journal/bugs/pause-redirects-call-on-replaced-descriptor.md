# A pause redirects a blocked call whose descriptor was replaced (partly open)

- **Found by:** a model tester, as a lead.
- **How it showed:** One thread was blocked in a write, and another replaced its descriptor with `dup2`. After a pause the remaining bytes
  went to the new pipe.
- **Cause:** A blocked call keeps its file, whatever becomes of the descriptor. Every stop ends the call, with either freezer, and the
  kernel's restart or the worker's completion looks the descriptor up again.
- **Fix:** The attempt is disturbed if the descriptor is now closed or a regular file, on neither of which the call can have been blocked.
- **Test:** `InterruptedCallTest#callWhoseDescriptorAnotherThreadHasChangedDisturbs`;
  `CompletedCallIT#blockedWriteKeepsThePipeThatAnotherThreadHasReplaced` for what is open
- **Still open:** A replacement by another pipe or socket. procfs never shows which file a blocked call holds, so that case looks like any
  blocked thread. Disturbing all of those would rerun most programs with threads at every pause, and a task with channels might never
  finish. Reporting every `close` and `dup2` through the seccomp filter would make those calls interruptible, and was not built.
