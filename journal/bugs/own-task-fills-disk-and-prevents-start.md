# A worker could not start to delete the task that had filled its disk

- **Found by:** A model tester.
- **Symptom:** Each start exited with "No space left on device", and left `node.pid` empty.
- **Cause:** Write-back of sparse files had overdrawn ext4's own reserve, so a freed block was not available again. The start truncated `node.pid` before
  writing it, and opened the store before it deleted the old sandboxes.
- **Fix:** The PID is overwritten in place, and the sandboxes are deleted first.
- **Test:** `FullWorkerIT#workerStartsAndDeletesTheTaskThatHasFilledItsDisk`.
