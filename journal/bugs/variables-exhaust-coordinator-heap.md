# The variables of a run exhausted the coordinator's heap

- **Found by** a model tester from the code, and then reproduced.
- **How it showed:** With a heap of 512 MiB, the coordinator halted after 27 tasks had each finished with 16 MB of variables.
- **Cause:** A finished attempt's variables were part of the replicated state, and nothing bounded those of unfinished runs.
- **Fix:** Variables of over 16 KiB are a blob in the attempt's bundle, which `inspect` and `snapshot` read one task at a time.
  Cost: such a task needs a second machine, as one with a log does. Dropping variables or failing the task were rejected.
- **Test:** `VariableMemoryIT`
