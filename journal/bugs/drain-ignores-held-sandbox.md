# `drain` ignored a held sandbox

- **Found by:** A model tester.
- **Symptom:** It answered `drained`, and the restart that followed deleted a sandbox that `--on-failure hold` kept.
- **Cause:** Only assigned attempts counted.
- **Fix:** A drain waits for a held sandbox and names its task.
- **Test:** `DrainProgressTest#waitsForAHeldSandbox`.
