# The label DISABLED omitted a test

**Found by** a model tester. A failing discovered test with `LABELS DISABLED TIMEOUT 10` got no task.

**Cause.** The imitation of CTest took every argument for a key.

**Fix.** See [discovered-test-left-out](discovered-test-left-out.md).

**Test.** `ChangedTestListIT.everyTestThatCtestListsIsRun`.
