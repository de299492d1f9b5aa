# The step of a restarted producer never ended

- **Found by** a model tester, at 5adff8b7.
- **How it showed:** The run stayed `stepping`, and the task waited for capacity.
- **Cause:** Its suspended consumer held the memory, and a suspension expired only in a running run.
- **Fix:** It also expires while the stepped task cannot start.
- **Test:** `MemoryDeadlockTest#suspendedConsumersGiveTheirMemoryToTheSteppedProducer`
