# Code that the worker could not read counted as clock-free

**Found by** a model tester. A zipapp, a `.pyc` file, `**options` and `eval` each saved 1 of 20 rows after a pause of 11 s.

**Cause.** No match in the file's text counted as no clock.

**Fix.** A script that is not plain text, or has `**` arguments or `eval`, may read a clock. Every `awk -f` file, `BASH_ENV` and exported functions are read too.

**Test.** `DisturbanceTest#longStopDisturbsScriptsWhoseCodeIsElsewhere`.

**Cost.** Such scripts run again after a long pause.
