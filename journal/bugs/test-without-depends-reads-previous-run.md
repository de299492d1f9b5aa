# A test without DEPENDS passed with the file of an earlier run

**Found by** a model, by reading, after
[meson-serial-test-reads-previous-run](meson-serial-test-reads-previous-run.md): `ctest` runs tests in order, so one can
check the file of another without declaring it.

**Cause.** The two tasks have no order, so the reader gets the submitted version.

**Fix.** After a run that has succeeded, `CTestOrder` fails the command if a test has read the submitted version of a
file that an earlier test has changed, and names both. Running the tests again was rejected, because tests that
accumulate data, such as coverage, would count twice. The run itself stays `succeeded`.

**Test.** `TestVerdictIT.testWithoutDependsDoesNotPassWithTheFileOfAnEarlierRun`.

**Cost.** If that file differs in every run, the command fails until `DEPENDS` is added.
