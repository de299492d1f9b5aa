# Joining another cluster deleted the first cluster's copies

- **Found by:** A model tester, by reading the code.
- **Symptom:** A worker joined a second cluster with its old data directory. Within 25 s it had unpinned the output of the first cluster's
  `r-1`, and evicted it under a small quota.
- **Cause:** A pin names only its run, and the second cluster had deleted a run with that ID. The join also replaced the worker's keys.
- **Fix:** `data/cluster-id` names the owner, and a worker neither joins nor starts with another ID. Older data gets the ID at its next
  start. A join refuses saved copies without an ID.
- **Test:** `WorkerIdentityIT#workerJoinsNoOtherClusterWithItsOldData`.
