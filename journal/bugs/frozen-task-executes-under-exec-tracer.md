# A task executed in a `frozen` run once its debugger had quit

- **Found by:** a model tester.
- **How it showed:** With `exec ... gdb -p PID` attached, a pause answered `frozen`, and the task wrote heartbeats after gdb had detached.
- **Cause:** The signal freezer took the debugger's stop, state `t`, for its own and sent no SIGSTOP.
- **Fix:** A process in state `t` gets SIGSTOP too. A tracer can override even that, so `TracingFreezer` confirms no stop while a process
  has a tracer outside the task.
- **Test:** `DebugTest#stopOutlastsATracerFromExec`
- **Cost and limits:** With the signal freezer, a debugger that stays attached to a frozen task makes it `continued_externally`, even if it
  only reads.
