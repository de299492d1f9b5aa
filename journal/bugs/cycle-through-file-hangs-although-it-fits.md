# A cycle through a file hung beside an idle worker

- **Found by** a model tester, at 5adff8b7.
- **How it showed:** One member took the only worker that another could use, and the status said that the cycle does not fit.
- **Cause:** Such members start one by one, and no member of the blocked cycle could be restarted.
- **Fix:** One is restarted, at most once, if the waiting members and the blocked task fit in another packing.
- **Test:** `MemoryDeadlockTest#memberOfACycleThroughAFileLeavesTheOnlyWorkerOfAnother`
