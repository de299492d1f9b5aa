# The log did not name a killed background job

- **Found by** a model reviewer's request for a stricter assertion.
- **How it showed:** After `sleep 600 >daemon.log 2>&1 &`, the job was killed and the task's log stayed empty.
- **Cause:** `LogPipe` dropped notices once all writers had closed the pipe, which always precedes this notice.
- **Fix:** A notice is appended until the log is completed. A failed write of a notice counts like one of the task's output.
- **Test:** `BackgroundProcessTest#endsOrSaysWhatItWaitsFor`
