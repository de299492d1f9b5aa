# A drain dropped the last copy of a frozen cut

- **Found by** a model tester.
- **How it showed:** A frozen run's worker had died. The machine with its backup was reported as `drained` and turned off, and the cut lost those parts and messages.
- **Cause:** A drain counted tasks, bundles and logs. Only a part's own worker makes another backup.
- **Fix:** The leader does not know where a backup is, so every drain waits for the frozen attempts of lost workers, and names them.
- **Cost:** Drains of other machines wait too, until that run is resumed or those tasks are restarted.
- **Test:** `DrainProgressTest#waitsForACutWhoseWorkerIsLost`. The tester's script expects `drained` before it looks at the cut, so it now ends at that step.
