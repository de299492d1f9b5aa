# A stalled holder of a saved log expired a `receive`

- **Found by** a model tester.
- **How it showed:** One of two holders of 1,000 saved messages stalled for 9 s. `receive(timeout=4)` expired, and the run succeeded without rows.
- **Cause:** The answer of any holder confirmed a timeout, but the fetch waited for the silent one.
- **Fix:** No timeout is reported while the next message is in a saved log that has a holder. Until the first read has succeeded, any silent holder also holds the sender,
  which covers pollers, relays and the task's `timeout`.
- **Test:** `UnreachableSenderTest#receiveDoesNotTimeOutWhileSavedMessagesAreBeingFetched`
- **Rejected on paper:** Counting every slow fetch as a delay. A receiver of a large log that reads a clock would run again without end.
- **Cost:** A `receive` can exceed its timeout by the time of the fetch.
