# A drain waited for a damaged bundle without naming its run

- **Found by** a model fixer, from a lead.
- **How it showed:** With both copies of a finished run's output corrupt, `drain` only ever said "Waiting for 1 bundle of artifacts to be copied".
- **Cause:** Nothing can give such a bundle two copies. Only `delete` ends the wait, but the status did not say of which run.
- **Fix:** The status lists the runs (`bundle_runs`). The drain still waits: the damaged copy may hold the last copy of the bundle's other files, which
  `drained` would invite the operator to turn off.
- **Test:** `RunRoutesTest`, which compares the whole status.
