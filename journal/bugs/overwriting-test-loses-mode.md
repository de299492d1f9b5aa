# A test that overwrote a file lost the mode that an earlier test had set

**Found by** a model tester, by comparing random suites with `ctest`: one test ran `chmod +x a`, and a later one `echo >a`.

**Cause.** Truncating a file does not observe it, so the later test kept its result when it was ordered after the earlier one.

**Fix.** A stale test runs again if a link, a directory or a file with another mode is at the path of one of its outputs.

**Test.** `TestVerdictIT.overwritingKeepsTheModeOrLinkOfAnEarlierTest`.
