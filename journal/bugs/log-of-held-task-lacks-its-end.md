# The log of a held task lacked its end

- **Found by:** a model tester.
- **How it showed:** At a failure breakpoint, a log of 70 MB ended at 64 MiB, without the error.
- **Cause:** Reads of a live file were limited to the head, because the rest could still be truncated.
- **Fix:** The file only grows now, and is read whole.
- **Test:** `TaskLogsTest#readsALiveLogBeyondItsHead`
