# A restart restored the reader of a changed host file

**Found by** a model tester. A stale compile was restored although an SDK header that it had read had changed.

**Cause.** `VerdictFinder` compares only the paths in the task's view. Only the cache compared host files.

**Fix.** `HostRevalidator` compares the host files of every result that a verdict would restore or find up to date, on
the machines that the cache would ask. Without an answer the task executes.

**Test.** `NinjaRecordsIT.restartExecutesAStaleReaderOfAChangedHostFile`.

**Cost.** Each batch of such verdicts reads the observations again and calls up to four workers. A result with a host
file that differs between those workers, or that changed while the task ran, is not restored.
