# A worker could not start on a full ext4 disk

- **Found by:** A model tester.
- **Symptom:** Each start exited with "No space left on device", so the worker's copies were unavailable and `delete` freed nothing there.
- **Cause:** The trial mount of an overlay and several directories need blocks.
- **Fix:** A worker keeps a file of 1 MiB (`StartupReserve`), which it deletes before those steps and writes again after them.
- **Test:** `FullWorkerIT#theFullWorkerStartsAndServesItsCopies`.
- **Cost:** The very first start still needs the space. For an upgrade, see `first-start-after-upgrade-fails-on-full-disk`.
