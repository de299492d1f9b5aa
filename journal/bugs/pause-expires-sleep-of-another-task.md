# A pause uses up the sleep of a task that serves as another's timeout (open)

- **Found by** a model tester.
- **How it shows:** A task runs `sleep 8`, and then sends a message or lets a dependent receiver start. After a pause of 10 s that precedes the message of a job of 3 s, and the changed result is kept.
- **Cause:** A lone sleep counts only if a `receive` of [the same attempt](pause-expires-sleep-that-waits-for-another-task.md) times out.
- **Not attempted:** Counting every lone sleep would rerun plain shell commands, which must survive a pause. A narrower rule would count it in a sender whose receiver has other senders, and in a task upstream of a receiver.
- **Test:** `DisturbedAttemptIT#watchdogWhoseSleepAPauseHasShortenedChangesNoResult`, expected to fail.
