# A deleted allocation counted toward a full disk

- **Found by:** A model tester.
- **Symptom:** A task that never held more than half of the free space was discarded for a full disk.
- **Cause:** An announced `fallocate` stayed claimed for 1 s unless a check saw it, so it was added to another thread's next one.
- **Fix:** Each call is judged by the space that is free when it is announced. Earlier ones only speed up the checks.
- **Test:** `FullDiskIT#deletedAllocationCountsTowardNoShortage`.
