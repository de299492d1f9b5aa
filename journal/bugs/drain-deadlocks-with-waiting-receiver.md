# A drain deadlocked with a waiting receiver

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The drain waited for the receiver, and its sender for the drained machine.
- **Cause:** A drained machine took no task at all.
- **Fix:** While a receiver there keeps the drain in progress, the machine admits a task that it waits for and that no other worker can run.
- **Test:** `MemoryDeadlockTest#drainedMachineAdmitsTheSenderThatItsReceiverWaitsFor`
