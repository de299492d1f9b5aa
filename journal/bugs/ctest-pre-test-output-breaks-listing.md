# Output of a pre-test command broke the listing

**Found by** a model tester. A `CTEST_CUSTOM_PRE_TEST` command printed a line, and `--test` failed with a JSON error.

**Cause.** All of CTest's output was parsed.

**Fix.** Only the document in it is.

**Test.** `TestVerdictIT.outputOfAPreTestCommandIsNoPartOfTheListing`.
