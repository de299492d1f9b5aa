# Short pauses shortened a loop that counts its sleeps

- **Found by** a model reviewer, from a limit in the documents.
- **How it showed:** A script waits for a job with four sleeps of 1.5 s. Four pauses of 1.5 s ended them all, and the script saved the result of its timeout. Pauses of any length did the same to sleeps of up to 1 s.
- **Cause:** The script reads no clock, and stopped time added up for one wait only. No single wait reached the tolerance of 2 s.
- **Fix:** A sleep that races other work passes its stopped time on to later ones when it expires. Concurrent sleeps do not add up, and a stop takes at most the remainder of one interval from a polling loop. As for clock readers, stops of up to 1 s count only in a task without channels, so that remainder belongs to [subsecond-pauses-miss-deadline](subsecond-pauses-miss-deadline.md).
- **Cost:** From outside, a loop that counts its sleeps looks like one that polls without a limit. `until [ -e done ]; do sleep 1; done` beside other work now runs again after three or more pauses. No single pause reruns it.
- **Still open:** A task with channels [stops counting](polling-task-with-channel-never-finishes.md) after three disturbed attempts.
- **Failed attempt:** The time once [added up for each thread](../frozen-time.md), in every stop of every task and for waits that expire harmlessly, which could keep a task with channels from finishing.
- **Test:** `DisturbedAttemptIT#shortPausesChangeNoResultThroughALoopOfSleeps`, `AdvancedTimersTest`
