# `explain` blamed a healthy worker

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** "attempt 1 lost its worker, or something upstream ran again" for an attempt that the end of the run had stopped.
- **Cause:** The cause was guessed from the absence of a result.
- **Fix:** Each superseded attempt stores its `supersession_cause`.
- **Test:** `EndOfRunTest#restartOfAnyTaskRerunsTheReceiversOfStoppedSenders`
