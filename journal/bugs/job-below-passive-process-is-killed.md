# A job below `tail` was killed unnoticed

- **Found by:** A model tester.
- **Symptom:** After `job & exec tail -f /dev/null` in the background, the task succeeded without the job's row.
- **Cause:** A process counted as harmless by its name, although it keeps its children across `exec`.
- **Fix:** Its children must be passive or servers too.
- **Test:** `BackgroundProcessTest#killsOnlyIdleServersWithoutFailing`.
