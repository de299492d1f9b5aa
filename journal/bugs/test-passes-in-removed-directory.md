# A test passed in a directory that an earlier test had removed

- **Found by** a model tester.
- **How it showed:** A test appends to a new file in a directory that an earlier one removes. `ctest` fails, but `--test` passed. A restart kept such results too.
- **Cause:** Only a creation with `O_TRUNC` or a rename observed the parent. Any other observed an absent path, which is the same answer without the parent.
- **Fix:** Every write to an absent path in the uploaded directories also observes its parent. The variant with a directory at a truncated path is
  [empty-directory-replaces-later-output](empty-directory-replaces-later-output.md).
- **Cost:** One more observation for each such directory. Results of earlier versions lack it until their edges run again.
- **Test:** Three cases of `TestVerdictIT#testWithoutDependsSeesTheChangesOfAnEarlierTest`.
