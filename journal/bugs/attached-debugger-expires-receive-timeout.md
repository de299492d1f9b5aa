# A debugger that stays attached after a resume expires a `receive`

- **Found by** a model fixer, from a lead.
- **How it shows:** gdb attaches to a frozen sender through `exec`, and stays for 9 s after the resume. `receive(4)` times out, and the run succeeds with 2 of 50 rows.
  A `backtrace` that delays the thaw by 12 s changes nothing, because the gate stays closed until the thaw.
- **Cause:** The worker has thawed the task and withdrawn its freeze notice, although gdb keeps the process stopped.
- **Fix:** While an `exec` is open, `DebuggerStopMonitor` polls the task's threads every 0.1 s. While one stays in the same tracing stop, `FreezeNotices`
  announces the distance 0. Attachment alone does not count, or `strace` would hold the receivers.
- **Cost:** Receivers count up to 0.2 s of each stop. A debugger that the task itself runs also holds them while an `exec` is open.
- **Test:** `AttachedDebuggerIT#receiveDoesNotTimeOutWhileADebuggerStopsItsSender`
