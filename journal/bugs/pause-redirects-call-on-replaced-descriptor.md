# A pause redirects a blocked call whose descriptor was replaced (partly open)

- **Found by:** a model tester, as a lead.
- **How it showed:** One thread was blocked in a write, and another replaced its descriptor with `dup2`. After a pause the remaining bytes
  went to the new pipe.
- **Cause:** A blocked call keeps its file, whatever becomes of the descriptor. Every stop ends the call, with either freezer, and the
  kernel's restart or the worker's completion looks the descriptor up again.
- **Fix:** The attempt is disturbed if the descriptor is now closed or a regular file, on neither of which the call can have been blocked.
- **Test:** `InterruptedCallTest#callWhoseDescriptorAnotherThreadHasChangedDisturbs`;
  `CompletedCallIT#blockedReadKeepsThePipeThatAnotherThreadHasReplaced` for what is open
- **Still open:** A replacement by another pipe or socket.
- **Why the worker cannot see it:** Two programs called `dup2(4, 3)`, one before and one after its thread had blocked in `read(3)`. Before
  any stop, that thread's `syscall`, `wchan`, `stack`, `fd`, `fdinfo`, `io` and context switch counts were identical in both (as root,
  Linux 7.3). `kcmp` compares only descriptors, and the call's file no longer has one. The stop drops that reference before the first trap.
- **Why it cannot assume it:** A rule that reruns the second program reruns the first, and so any program with threads in a blocked read,
  `accept` or write. A task with channels is stopped at every pause, so a run that is paused repeatedly would never finish. For tasks
  without channels the rule is possible, at the price of a rerun of most threaded Java and Python programs at each pause. It was not adopted.
- **Not built:** Reporting `close` and `dup2` through a seccomp filter makes them fail with `EINTR`, as
  [happened to `ptrace`](attach-filter-fails-tracer.md). Waking the waiters of the current file and watching the thread's context switches
  would have to precede the stop, would delay it until each thread has had a CPU, and would miss a replacement in between.
