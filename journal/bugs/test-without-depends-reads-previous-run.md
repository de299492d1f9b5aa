# A test without DEPENDS passed with the file of an earlier run

**Found by** a model, by reading, after
[meson-serial-test-reads-previous-run](meson-serial-test-reads-previous-run.md): `ctest` runs tests in order, so one can
check the file of another without declaring it.

**Cause.** The two tasks have no order, so the reader gets the submitted version.

**Fix.** At first the client failed the command after the run, and named both tests. Now the coordinator repeats the reader after the
writer: see [current-ctest-passes-on-outdated-file](current-ctest-passes-on-outdated-file.md).

**Test.** `TestVerdictIT.testWithoutDependsSeesTheChangesOfAnEarlierTest`.
