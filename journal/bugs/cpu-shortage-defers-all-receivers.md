# A shortage of CPU slots deferred every later receiver

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** A ready receiver with a free worker did not start.
- **Cause:** One shortage made all receivers of the run wait for their senders.
- **Fix:** Only the tasks that lacked a slot, and those downstream of them, take part in the deferral.
- **Second fix:** The receivers downstream still waited for senders that had never lacked a slot. The test hid that: it passed, for 13 of 16 seeds, only because
  the server started just before the gate's success was committed. It now looks 10 s later, and failed for all 16. The deferral ends once the tasks that lacked a slot have started.
- **Test:** `PoolDeadlockTest#shortageOfCpusDoesNotDeferUnrelatedReceiversAfterwards`
