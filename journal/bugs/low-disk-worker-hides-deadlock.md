# A worker with little disk space hid a deadlock

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** A receiver held the memory that its sender needed, without end.
- **Cause:** The deadlock resolver found room on a worker that placement avoids.
- **Fix:** It counts only the workers on which the task would be placed.
- **Test:** `MemoryDeadlockTest#workerThatIsLowOnDiskSpaceIsNoRoomForTheSender`
