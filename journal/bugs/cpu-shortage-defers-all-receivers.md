# A shortage of CPU slots deferred every later receiver

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** A ready receiver with a free worker did not start.
- **Cause:** One shortage made all receivers of the run wait for their senders.
- **Fix:** Only the tasks that lacked a slot, and those downstream of them, take part in the deferral.
- **Test:** `PoolDeadlockTest#shortageOfCpusDoesNotDeferUnrelatedReceiversAfterwards`
