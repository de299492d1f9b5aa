# The crash of a sender's worker failed the run

- **Found by** a model tester, at 5adff8b7.
- **How it showed:** The receiver exceeded its `timeout` of 10 s before the fence, after 15 s, would have superseded it.
- **Cause:** Its failure was final at once.
- **Fix:** A timeout counts as a lost attempt while the worker of a live task upstream is unreachable. A silent worker counts as that after a third of the fencing time.
- **Test:** `UpstreamRerunTest#receiverThatTimesOutBeforeItsSendersWorkerIsFencedRunsAgain`
