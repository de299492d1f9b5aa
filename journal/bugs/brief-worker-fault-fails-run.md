# A brief fault of the only matching worker failed a run

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** Out of descriptors for under a second, the worker lost eleven attempts in 0.3 s.
- **Cause:** The fix of failing-disk-hangs-run bounded such attempts by count, and nothing delayed them.
- **Fix:** After such an attempt the worker gets no task for 0.25 s, doubling to 8 s. The eleven attempts span at least 47 s.
- **Test:** `BrokenStoreIT#aBriefFaultOfEveryWorkerDoesNotFailTheRun`
