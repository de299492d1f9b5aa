# A cycle of channels that fits was never placed

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** All tasks waited for capacity on an idle cluster.
- **Cause:** The submission packed the cycle, but the scheduler spread it.
- **Fix:** If spreading fails, the scheduler uses the same packing, with the workers in the same order.
- **Test:** `MemoryDeadlockTest#cycleIsPackedIfSpreadingItsSmallTasksLeavesNoRoom`
