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
- **Cost:** A task runs again after any pause that finds one of several threads blocked on a descriptor. From its fourth attempt it defers
  pauses or, if it has channels, is no longer suspected. Java programs and Python scripts with threads count as clock readers, so pauses of over 2 s reran them before.
- **Test:** `InterruptedCallTest#callWhoseDescriptorAnotherThreadHasChangedDisturbs`, `#callWhoseDescriptorIsNowAnotherPipeDisturbs` and
  `#callWhoseDescriptorAnEndedThreadHasReplacedDisturbs`, `CompletedCallIT#blockedReadKeepsThePipeThatAnotherThreadHasReplaced` and
  `#blockedReadOfATaskWithAChannelKeepsItsPipe`; `#blockedReadInTheFourthAttemptOfATaskWithAChannelKeepsItsPipe` for what is open
- **Still open:** Any stop of a task with channels [after its third disturbed attempt](polling-task-with-channel-never-finishes.md), and a replacement by a connection of the task API.
- **Why the worker cannot see it:** Two programs called `dup2(4, 3)`, one before and one after its thread had blocked in `read(3)`. Before
  any stop, that thread's `syscall`, `wchan`, `stack`, `fd`, `fdinfo`, `io` and context switch counts were identical in both (as root,
  Linux 7.3). `kcmp` compares only descriptors, and the call's file no longer has one. The stop drops that reference before the first trap.
- **Why it cannot always assume it:** A task with channels is stopped at every pause, so a run that a script pauses repeatedly would never
  finish. Without the other exemption, every breakpoint would rerun each Java task that waits in `receive`.
- **Failed prototypes,** both in C and outside the worker:
  - A seccomp filter that reports `dup2` made 5 of 20,000 calls fail with `EINTR` in a program that handles a signal every 10 ms, even with
    `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV`. Without the filter none failed. The same [happened to `ptrace`](attach-filter-fails-tracer.md).
  - Waking the waiters of the current pipe without changing its data, by opening it and by `F_SETPIPE_SZ`, caused no context switch of the
    blocked reader, whether or not its descriptor had been replaced. Such a probe would also have to precede the stop, and would miss a
    replacement in between.
- **Left to try:** For a replacement by a connection of the task API, comparing the blocked reads with the calls that the endpoint has
  pending. That has not been built. Nothing is known for the fourth attempt.
