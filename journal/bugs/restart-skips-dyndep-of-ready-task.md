# A restart skipped the dyndep file of a ready task

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** An object was built against the previous build's module.
- **Cause:** A pending task that had had its verdict was skipped by every supersession, so its dyndep file or test list was not read again.
- **Fix:** Such a task needs a new verdict whenever a supersession reaches it.
- **Test:** `SupersessionTest#readyTaskGetsAnotherVerdictAfterItsGraphFileIsSuperseded`
