# The tail of a long log had silent gaps

- **Found by:** a model tester.
- **How it showed:** Beyond 64 MiB, about one line a second was missing.
- **Cause:** A background thread truncated the file while the pipe's reader appended to it.
- **Fix:** The reader itself keeps the tail in memory and appends it at the end, so nothing truncates.
- **Test:** `LogLimitTest#keepsTheHeadAndEveryByteOfTheTail`, which replaces the test of the truncation
