# A drain deadlocked with a receiver that held its sender's memory

- **Found by** a model tester, in the fix of drain-deadlocks-with-waiting-receiver.
- **How it showed:** The receiver was not restarted, and the drain never ended.
- **Cause:** A task that no accepting worker matches was ignored by the packing.
- **Fix:** It is judged by the unfenced workers.
- **Test:** `MemoryDeadlockTest#receiverThatHoldsItsSendersMemoryIsRestartedOnADrainedMachineToo`
