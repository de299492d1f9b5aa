# Serial Meson tests with repeated names ran out of order

**Found by** a model tester. Two suites with the serial tests `write` and `check` ran as write, write, check, check.

**Cause.** A task ran all tests of one name, at the position of the first.

**Fix.** If a name repeats around a serial test, one task has all tests from its first to its last occurrence. `--suite` was rejected,
because it cannot tell two tests of one suite apart.

**Test.** `TestVerdictIT.serialMesonTestsWithRepeatedNamesKeepTheirOrder`.

**Cost.** Meson before 1.2 runs tests in the order of its arguments. There such a project runs all tests in one task, and a
`--test-regex` that selects such a range but not all tests is refused.
