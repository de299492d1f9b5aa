# A broadcast of large messages crashes the worker

Found by a model tester. One payload of 4 MiB to each of 280 frozen receivers ended their worker with `OutOfMemoryError`.

**Cause.** Each receiver could prefetch one whole record, and nothing bounded the sum.

**Fix.** `PrefetchBudget` counts a worker's pulls, buffers and unread replies. Most of it is left to receivers that wait behind an
open gate, and one of those is admitted at intervals even if frozen tasks hold all of it. `AnswerBudget` bounds the same broadcast
on the sender's worker.

**Test.** `ReceiveWindowTest#frozenReceiversOfOneWorkerShareABudgetAndLeaveRoomForARunningOne`,
`#waitingReceiverIsServedAlthoughUnreadRepliesExhaustTheBudget` and `AnswerBudgetTest`.
