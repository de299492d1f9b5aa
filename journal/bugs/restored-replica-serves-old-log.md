# After the only replica was restored, `logs` showed the output of a forgotten attempt

- **Found by** a model, from a lead.
- **How it showed:** A single replica was restored from a backup, and a run was submitted before the workers returned. It got the ID of a run that the backup
  lacks, and `logs` of a task that had printed nothing gave the output of that run's task.
- **Cause:** A worker finds an archived log by attempt ID, and the restored log reuses IDs. Collection kept the archive, because the run existed again.
  Cut backups are found in the same way, so `snapshot` gave the forgotten variables once their worker was killed.
- **Fix:** Every worker restarts after such a restore, so nothing that it inherits belongs to an attempt of its own incarnation. It does not serve an inherited log for
  such an attempt, and replaces it when the attempt begins. A cut backup names the incarnation of its owner, and so does each request for one.
- **First attempt:** Letting a live owner replace an inherited backup was not enough, because readers also ask peers that the owner has not chosen.
- **Cost:** One more field in a backup and in its requests.
- **Tests:** `TaskLogsTest#doesNotServeTheLogOfAnEarlierAttemptWithTheSameId`, `BackupStoreTest#backupOfAnotherIncarnationWithTheSameAttemptIdIsReplacedAndNotServed`
