# A coordinator outage reran a task that logs the date

**Found by** a model tester. An outage of 14 s reran `date; ...`, although the promise was that an outage reruns nothing.

**Cause.** Every `date` counted as a deadline, and the stop for the lapsed lease counts like a pause.

**Fix.** `date` is ignored where its output can only reach the log. A real clock reader still runs again, and must: a worker cannot tell an outage from a partition, so it has to stop its tasks, and keeping the result would keep a missed deadline. The promise now names that case.

**Test.** `DisturbanceTest#longStopDisturbsScriptsWhoseCodeIsElsewhere`.
