# A debugger that stays attached after a resume expires a `receive` (open)

- **Found by** a model fixer, from a lead.
- **How it shows:** gdb attaches to a frozen sender through `exec`, and stays for 9 s after the resume. `receive(4)` times out, and the run succeeds with 2 of 50 rows.
  A `backtrace` that delays the thaw by 12 s changes nothing, because the gate stays closed until the thaw.
- **Cause:** The worker has thawed the task and withdrawn its freeze notice, although gdb keeps the process stopped.
- **Not tried yet:** `DebuggerGate` already polls each process that it has left to a debugger. While one stays in a tracing stop, have `FreezeNotices`
  announce the distance 0. Attachment alone must not count, or `strace` would hold the receivers.
- **Test:** `AttachedDebuggerIT#receiveDoesNotTimeOutWhileADebuggerStopsItsSender`, expected to fail.
