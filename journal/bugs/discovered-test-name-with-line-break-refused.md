# A line break in a discovered name was refused

**Found by** a model tester. No discovered test ran if one had such a name.

**Cause.** Tasks selected tests by names from a list with one on each line.

**Fix.** They select by number, so the name is only a label and keeps control characters escaped. See
[discovered-test-left-out](discovered-test-left-out.md).

**Test.** `ChangedTestListIT.anyNameIsRun`, which replaces the test of the refusal.
