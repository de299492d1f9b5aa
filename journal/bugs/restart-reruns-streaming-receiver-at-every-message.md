# A restart reran a streaming receiver at every message

- **Found by** a model tester. A regression of [restart-expires-timeout-of-rerun-receiver](restart-expires-timeout-of-rerun-receiver.md).
- **How it showed:** An early receiver that read a clock had 9 to 13 attempts instead of 2.
- **Cause:** Each message ended the held call, so the disturbed attempt was killed, and the same hold disturbed the next.
- **Fix:** The `receive` of an attempt that is going to be killed returns nothing until the hold ends. An attempt that the debugger keeps is exempt.
- **Rejected on paper:** Not counting a wait without a timeout as a delay. A `timeout` command around the receiver would then expire unnoticed.
- **Test:** `UnreachableSenderTest#disturbedReceiverStaysHeldDespiteMessagesUnlessItIsKept`
- **Cost:** The stream stands still for the rest of the hold.
