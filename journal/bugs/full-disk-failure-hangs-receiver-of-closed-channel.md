# A run never ended after a sender had failed for lack of space

- **Found by** a model tester, at 5adff8b7.
- **How it showed:** Under `continue`, its receiver waited forever.
- **Cause:** The run counted the channel as closed, but the close was lost with the log.
- **Fix:** One predicate says whether a finished channel can be read, for both.
- **Test:** `EndOfRunTest#receiverOfAClosedChannelWithoutALogDoesNotKeepTheRunAlive`
