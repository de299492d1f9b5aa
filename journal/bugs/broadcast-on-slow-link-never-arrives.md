# A broadcast on a slow link never arrives

Found by a model tester. Payloads of 4 MiB to 40 receivers over 50 Mbit/s closed the channel connection about once a second,
without progress.

**Cause.** Pulls were answered without backpressure, the transport closes a connection with 64 MiB unsent, and each reconnection
repeated every pull.

**Fix.** A worker pulls at most 16 MiB from another at a time, and the sender's worker answers `unavailable` while 24 MiB of that
connection are unsent.

**Test.** `ReceiveWindowTest#pullsFromOneSlowWorkerAreBoundedHoweverLongTheyTake` and `AnswerBudgetTest`.
