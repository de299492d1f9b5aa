# A worker that could not rewrite its pin log kept getting tasks

- **Found by** a model fixer, from a lead.
- **How it showed:** A worker restarted with a log of 120 MB and 100 MB free. While the other workers were busy for a minute, two small tasks
  each lacked space there six times.
- **Cause:** The log must be rewritten before the first pin of an incarnation, but the worker reported low space only below half its headroom.
- **Fix:** It also does while the free space is less than such a rewrite needs.
- **Test:** `FullWorkerIT#workerWithoutSpaceToRewriteItsPinLogCountsAsLowOnSpace`.
