# A power loss emptied downloaded outputs

- **Found by:** A model tester, by reading the code.
- **Symptom:** After a successful `download` to ext4 and a simulated power loss, the outputs existed without their content. A failed
  write-back went unnoticed too.
- **Cause:** Nothing was synced, so the renames reached the disk before the data.
- **Fix:** The staged files are synced before the record that lets any download publish them. That record, the removal of the old outputs
  and the arrival of the new ones are each synced before the next stage.
- **Test:** `DownloadIT#downloadedOutputsSurviveAPowerLoss` and `#failedWritebackLeavesTheOldOutputs`.
- **Cost:** A download takes as long as the disk needs to write its files.
