# The step of a restarted producer never ended

- **Found by** a model tester, at 5adff8b7.
- **How it showed:** The run stayed `stepping`, and the task waited for capacity.
- **Cause:** Its suspended consumer held the memory, and a step was checked only for pool slots.
- **Fix:** The step is refused with that cause. A first attempt superseded the consumer instead, and the simulator rejected it: a step may change only its own task.
- **Test:** `MemoryDeadlockTest#stepIsRefusedIfSuspendedConsumersHoldTheMemory`
