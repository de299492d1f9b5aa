# A stall of the sender's worker let a receiver time out

- **Found by** a model tester.
- **How it showed:** After a SIGSTOP of 8 s, the run succeeded with 1 of 10 rows.
- **Cause, fix and test:** See [partition-truncates-stream](partition-truncates-stream.md).
