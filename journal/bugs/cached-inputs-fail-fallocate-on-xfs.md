# Cached inputs failed a task's `fallocate` on XFS

- **Found by:** A model tester.
- **Symptom:** A task preallocated more than was free, and failed twice with "No space left on device", although over half of the disk was cache.
- **Cause:** Eviction followed only the measured free space, and XFS refuses such a call without taking any.
- **Fix:** An attempt that has lacked space evicts every cached blob before the task runs again.
- **Test:** `DiskMonitorTest`.
- **Cost:** That worker fetches its inputs again, also after a first attempt that only prints this error for another file system.
- **Limits:** If no check sees low space, only a task's first attempt counts as having lacked space.
