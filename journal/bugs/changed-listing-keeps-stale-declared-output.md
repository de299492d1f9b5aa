# A changed listing kept a stale declared output

- **Found by** a model tester.
- **How it showed:** A generator lists a directory. After one failed build, the next used another build directory's older list.
- **Cause:** The fix of [two-directories-refuse-dated-output](two-directories-refuse-dated-output.md) compared only the reads of files.
- **Fix:** It compares every observation, except absent paths that the record lacks.
- **Test:** `NinjaSourceEditsIT#declaredOutputIsNotUsedAfterAListingHasChanged`.
