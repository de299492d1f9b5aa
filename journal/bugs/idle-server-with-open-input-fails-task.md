# An idle server behind `sleep infinity` failed its task

- **Found by** a model tester, in a fix.
- **How it showed:** The task failed after 30 s.
- **Cause:** Every `sleep` that writes to a pipe counted as unfinished work.
- **Fix:** It does only beside a job that is no server.
- **Test:** `BackgroundProcessTest#killsOnlyIdleServersWithoutFailing`
