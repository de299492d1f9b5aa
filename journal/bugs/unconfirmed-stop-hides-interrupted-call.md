# A resume before the confirmation hid an interrupted call

- **Found by:** a model tester.
- **How it showed:** A write on a busy core returned 65,536 of 1,048,576 bytes after a pause that was still `partially_frozen`.
- **Cause:** A thread that waits for a CPU shows `running` in its `syscall` file, which counted as harmless.
- **Fix:** Before the thaw of an unconfirmed stop, the tracer seizes and interrupts every thread. Each is judged when it traps, which is
  before it executes, so the thaw need not wait for the confirmation.
- **Test:** `InterruptedCallTest#thawBeforeTheConfirmationCompletesTheCallToo`
- **Cost and limits:** Such a thaw waits up to 100 ms for the traps.
