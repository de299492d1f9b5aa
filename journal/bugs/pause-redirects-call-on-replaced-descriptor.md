# A pause redirects a blocked call whose descriptor was replaced (partly open)

- **Found by:** a model tester, as a lead.
- **How it showed:** One thread was blocked in a write, and another replaced its descriptor with `dup2`. After a pause the remaining bytes
  went to the new pipe.
- **Cause:** A blocked call keeps its file, whatever becomes of the descriptor. Every stop ends the call, with either freezer, and the
  kernel's restart or the worker's completion looks the descriptor up again.
- **Fix:** The attempt is disturbed if the descriptor is now closed or a regular file, on neither of which the call can have been blocked.
  Otherwise `SharedDescriptors` assumes a replacement in any process that has or has had a second thread, for reads, writes, `accept`,
  `connect`, locks and splices. Standard tools and connections of the task API are exempt. An ended thread shows in the difference between
  the CPU time or page faults of the process and those of its remaining thread.
- **Cost:** A task without channels runs again after any pause that finds one of several threads blocked on a descriptor, and defers pauses
  from its fourth attempt. Java programs and Python scripts with threads count as clock readers, so pauses of over 2 s reran them before.
- **Test:** `InterruptedCallTest#callWhoseDescriptorAnotherThreadHasChangedDisturbs`, `#callWhoseDescriptorIsNowAnotherPipeDisturbs` and
  `#callWhoseDescriptorAnEndedThreadHasReplacedDisturbs`, `CompletedCallIT#blockedReadKeepsThePipeThatAnotherThreadHasReplaced`;
  `#blockedReadOfATaskWithAChannelKeepsItsPipe` for what is open
- **Still open:** A stop of up to 1 s of a task with channels, any stop [after its third disturbed attempt](polling-task-with-channel-never-finishes.md), and a replacement by a connection of the task API.
- **Why the worker cannot see it:** Two programs called `dup2(4, 3)`, one before and one after its thread had blocked in `read(3)`. Before
  any stop, that thread's `syscall`, `wchan`, `stack`, `fd`, `fdinfo`, `io` and context switch counts were identical in both (as root,
  Linux 7.3). `kcmp` compares only descriptors, and the call's file no longer has one. The stop drops that reference before the first trap.
- **Why it cannot always assume it:** A task with channels is stopped at every pause, so a run that a script pauses repeatedly would never
  finish. Without the other exemption, every breakpoint would rerun each Java task that waits in `receive`.
- **Not built:** Reporting `close` and `dup2` through a seccomp filter makes them fail with `EINTR`, as
  [happened to `ptrace`](attach-filter-fails-tracer.md). Waking the waiters of the current file and watching the thread's context switches
  would have to precede the stop, would delay it until each thread has had a CPU, and would miss a replacement in between.
