# A sender that went on for the debugger failed its receiver

- **Found by** a model fixer, as what remained of [pause-fails-receiver-of-disturbed-sender](pause-fails-receiver-of-disturbed-sender.md).
- **How it showed:** With a safepoint breakpoint set, a paused sender reported a timeout, and its receiver failed the run.
- **Cause:** The disturbed attempt has to go on so that `continue` reaches the next breakpoint, and its receivers could not know that.
- **Fix:** Once it sends, its answers to pulls are marked, and so are those of a receiver that sends in turn. An attempt that has consumed from a marked sender ends as lost, whatever its exit code. The pull of its successor gets no answer, and has the sender killed.
- **Rejected:** Withholding the messages would keep a receiver from reaching its own breakpoints. Counting a marked success would let a task that reads its outputs fail the run.
- **Test:** `DisturbedAttemptIT#disturbedSenderWithASafepointBreakpointFailsNoReceiver` and `#disturbedSenderFailsNoTaskBehindItsReceiver`, `HeldCallTest#messageOfAKeptSenderMarksItsReceiverAndReachesNoSuccessor`.
- **Cost:** If such a receiver ends or is restarted first, the sender starts again before its remaining breakpoints. `ChannelData` has a new field.
