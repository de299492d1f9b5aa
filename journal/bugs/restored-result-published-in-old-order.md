# A result was written in the order of its old dependencies

**Found by** a model, by comparing the files of random CTest suites with those that `ctest` leaves. The file of a later test was missing.

**Cause.** The client downloads results during the run, and asks again only for new attempts. A task that gained a dependency and kept its
attempt was sorted by its old dependencies, so an earlier task's write or deletion could replace its output.

**Fix.** Each download also has the current dependencies of the results that the client knows.

**Test.** `TestVerdictIT.resultThatGainsADependencyAfterItsDownloadIsWrittenAfterIt`.
