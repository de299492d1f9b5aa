# A test missed the new file of an earlier test

**Found by** a model tester. In a new build directory, a test that requires that no error report exists passed.

**Cause.** The client's check compared only reads of existing files, and skipped a test that also wrote the file.

**Fix.** That of [current-ctest-passes-on-outdated-file](current-ctest-passes-on-outdated-file.md). It covers absent paths, listings and
deleted directories, and orders the writers of one file as `ctest` does.

**Test.** `TestVerdictIT.testWithoutDependsSeesTheChangesOfAnEarlierTest` and `writersOfOneFileKeepTheirOrderIfTheFirstFinishesLast`.

**Cost.** A test runs twice if it lists a directory in which an earlier one creates a file, or creates a directory that an earlier one
creates. Exempting such directories was tried, and hid their files from a test that looks for them first.
