# A drain deadlocked with receivers that held memory

- **Found by** a model tester, in the fix of drain-reruns-waiting-receiver.
- **How it showed:** The sender waited for the drained machine, whose receiver waited for the sender.
- **Cause:** The drained machine counted as room, but admitted the sender only if no other worker matched.
- **Fix:** It also admits the sender if waiting receivers fill the other workers.
- **Test:** `MemoryDeadlockTest#drainedMachineAdmitsTheSenderIfReceiversFillTheOthers`
