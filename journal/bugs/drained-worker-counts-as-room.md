# A run waited without end for a drained worker

- **Found by** a model tester, in the fix of drain-reruns-waiting-receiver.
- **How it showed:** Waiting receivers held the memory of all other workers, and their sender waited until the drain was undone.
- **Cause:** A drained worker counted as room for as long as it was connected.
- **Fix:** It counts for 45 s. After that the cluster is judged without it, and the scheduler restarts a receiver as it does on any
  cluster of that size. Progress ranks above few reruns. Starting the sender on the drained machine would make `drained` false.
- **Test:** `DrainRaceTest#receiverIsRestartedForItsSenderIfTheDrainLasts`, `DrainedMemoryIT#runSucceedsWhileTheDrainedWorkerStaysConnected`
