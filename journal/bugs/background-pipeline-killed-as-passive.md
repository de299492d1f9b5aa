# A background pipeline was killed before it had written

- **Found by** a model tester, in a fix.
- **How it showed:** `(echo row; sleep 8) | append &` was killed after 5 s, and the task succeeded without the row.
- **Cause:** Both the `sleep` without a parent and the reader of its pipe counted as passive.
- **Fix:** Such a `sleep` does not if it writes to a pipe.
- **Test:** `BackgroundProcessTest#killsOnlyIdleServersWithoutFailing`
