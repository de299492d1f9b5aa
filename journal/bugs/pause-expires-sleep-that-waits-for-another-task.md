# A pause used up the sleep in which a receiver waited for its sender

- **Found by** a model tester.
- **How it showed:** A receiver slept for 8 s and then called `receive(timeout=0.1)`. Its sender needed 3 s. After a pause of 10 s the call timed out, and the result was kept.
- **Cause:** A sleep counted only beside other work of the same task, but it also races the frozen senders.
- **Fix:** Lone sleeps add up their stopped time separately. Once they exceed the tolerance, a `receive` that times out disturbs the attempt. A sleep that no timeout follows still causes no rerun.
- **Cost:** A receiver that alternates sleeps and polls can run again. Like the [other suspicions](polling-task-with-channel-never-finishes.md), this counts only until the task has had three disturbed attempts, after which the sleep is extended [where possible](fourth-attempt-with-channel-keeps-changed-result.md).
- **Test:** `DisturbedAttemptIT#receiverWhoseSleepAPauseHasShortenedKeepsNoTimeout` and `#receiverThatGetsItsMessageAfterAShortenedSleepIsNotRerun`
