# One worker's outage deleted a finished run

- **Found by:** A model tester.
- **Symptom:** A worker was down until its copies had been replaced, and returned with its disk. The older of two runs was deleted.
- **Cause:** As in [the drain](drain-deletes-finished-run.md): three copies were charged to the run.
- **Fix:** A run is charged for the two smallest copies of each bundle; further copies count toward the maximum only. The limits on count
  and size select a user's runs only when that user submits or finishes a run (`UserActivity`, `RetentionPlanner`).
- **Test:** Those of the drain.
