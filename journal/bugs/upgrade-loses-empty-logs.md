# After an upgrade from 897d5b6f, an empty log is reported as unavailable

- **Found by** a model tester.
- **How it shows:** Cancel a silent task under 897d5b6f and upgrade. `logs` printed nothing before, and now exits with code 5: "the worker has restarted
  and has no record of the log, so any output is lost". It affects only attempts that printed nothing and ended without a result under that release.
- **Cause:** That release archived no empty log. After the cancellation, no file name or content in either worker's `data/` has the run's ID.
- **Judged to be no bug:** The same disk results from an attempt whose output was lost, through a failed archive or a restored backup. To answer "empty" would be
  wrong for those, so the error stays. No output is lost in the case above.
