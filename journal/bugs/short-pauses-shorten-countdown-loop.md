# Short pauses shorten a loop that counts its sleeps (open)

- **Found by** a model reviewer, from a limit in the documents.
- **How it shows:** A script waits for a job with four sleeps of 1.5 s. Four pauses of 1.5 s end them all, and the script saves the result of its timeout.
- **Cause:** The script reads no clock, and stopped time adds up for one wait only. No single wait reaches the tolerance of 2 s.
- **Failed attempt:** The time once [added up for each thread](../frozen-time.md), which reran every polling loop after a few dozen pauses. From outside, a loop that counts its sleeps looks like one that polls without a limit.
- **Test:** `DisturbedAttemptIT#shortPausesChangeNoResultThroughALoopOfSleeps` is expected to fail.
