# A restarted edge read the old version of an undeclared output

- **Found by** a model tester, in the fix of restart-command-links-previous-library.
- **How it showed:** The run succeeded with `app` built from the previous build's `library.map`, and listed the new `library.map`.
- **Cause:** The reads of a new command were checked once, against the results that existed then.
- **Fix:** That verdict stores hashes of the observed paths with the result. Every later success is compared with them in the
  applier (`ReadConflicts`), and the reader then follows the writer and gets another verdict. A collision only adds a needless order.
  A second check at the end of the run was rejected, since it would hide valid results and rerun their unobserved consumers.
- **Test:** `NinjaRestartIT#newCommandFollowsTheLaterProducerOfAnUndeclaredOutput`
