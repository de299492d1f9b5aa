# A cooperative task hangs after a coordinator outage (open)

- **Found by** a model tester.
- **How it shows:** It misses its own deadline, skips a send and waits for the reply. 897d5b6f hangs too.
- **Cause:** It is kept although it is disturbed, to keep [its counters exact](cooperative-task-is-killed-between-calls.md).
- **Fix left to try:** Kill it once it is next inside `receive` or `safepoint`.
- **Test:** `CooperativeOutageIT`, expected to fail.
