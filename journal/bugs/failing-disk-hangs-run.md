# A worker with a failing disk kept its task forever

- **Found by:** a model tester.
- **How it showed:** Writes failed with EIO, and two healthy workers stayed idle.
- **Cause:** Every error but a full disk was retried without limit.
- **Fix:** Only waits for the leader, a peer or a holder are unlimited. After 5 s of other errors the attempt is lost, and the leader bounds such retries.
- **Test:** `BrokenStoreIT#aTaskMovesOffAWorkerThatCannotWriteToItsStore`
