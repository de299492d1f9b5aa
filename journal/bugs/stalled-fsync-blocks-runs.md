# A worker whose syncs blocked kept its tasks

- **Found by** a model fixer, from a lead.
- **How it showed:** With every `fsync` of one of three workers blocked, two tasks still waited on `save` after 200 s, and the worker was `ready`.
- **Cause:** The probe of `stalled-worker-disk-blocks-runs` only sets a modification time, which the page cache takes.
- **Fix:** A second probe syncs the data directory every 10 s. After 2 minutes without an answer the worker asks for no lease.
- **Test:** `StalledSyncIT`.
- **Cost:** One `fsync` every 10 s. A disk so saturated that a sync takes 2 minutes gets its worker fenced.
