# A background job was killed before it wrote its output

- **Found by:** A model tester.
- **Symptom:** `(sleep 9; echo last >> rows) >/dev/null 2>&1 &` was killed after 5 s, and the task succeeded without the row. A job that was
  to send a message was killed at once.
- **Cause:** Any job that had changed no output for 5 s counted as harmless. Tasks without outputs did not wait at all.
- **Fix:** A task with outputs or outgoing channels waits up to 30 s for such jobs, and then fails. Only idle servers are killed without a
  failure. What remains is `idle-server-killed-before-output`.
- **Test:** `DeclaredPathsIT#aTaskDoesNotSucceedBeforeItsSleepingJobHasWritten` and `#aSenderDoesNotSucceedBeforeItsSleepingJobHasSent`,
  `BackgroundProcessTest#killsOnlyIdleServersWithoutFailing`.
- **Cost:** A task that leaves an endless job, such as a monitoring loop, or a server that is never idle, now fails. A sender that leaves a
  server takes 5 s longer.
