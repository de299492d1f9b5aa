# A pause reran a shell loop of `sort`

- **Found by** a model tester, in a fix.
- **How it showed:** Only if the search path reached `/usr/bin` through a link.
- **Cause:** A utility is trusted by its path, and that was not resolved.
- **Fix:** The same file as the system's program counts as that program.
- **Test:** `DisturbanceTest#longStopDisturbsProgramsThatCanTakeTheTimeFromAnother`
