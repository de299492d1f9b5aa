# A restart on a cycle behind a full pool expires a `receive` (open)

- **Found by** a model reviewer, from the documented limit. It has been shown only in the simulator.
- **How it shows:** Two tasks have channels to each other, and the first message arrives within its timeout of 3 s. The sender is restarted while a task of 20 s has its pool slot. The receiver runs again at once, and succeeds without the message.
- **Cause:** A rerun that waits for its pool [holds its receivers](restart-behind-pool-expires-receive-timeout.md), but not on a cycle.
- **Failed attempt:** Holding them there too [reran a cycle without end](pool-hold-reruns-cycle-without-end.md).
- **Test:** `CycleRestartTest#receiverOnACycleOutlastsTheWaitOfARestartedSenderForItsPool`, expected to fail.
