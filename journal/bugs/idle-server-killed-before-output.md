# An idle server is killed before it writes an output

- **Found by:** The fixer of `background-job-killed-before-output`, of which it remains.
- **Symptom:** A program that listens on a socket, sleeps for 15 s and then appends to an output is killed, and the task succeeds without
  that part.
- **Cause:** Until its timer expires, such a program looks exactly like a Gradle or sccache daemon: it listens, sleeps with a timeout, and
  may write any file.
- **Fix:** Open. Failing the task, or waiting for the timer, would break the documented tasks that leave such a daemon behind, whose idle
  timeouts last hours. A Ninja edge does not wait for a job that has redirected both streams, as under ninja.
- **Test:** `DeclaredPathsIT#aTaskDoesNotSucceedBeforeItsIdleServerHasWritten`, expected to fail.
