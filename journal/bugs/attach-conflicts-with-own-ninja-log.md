# --attach took the revised log for a local edit

**Found by** a model tester. A test ran a nested `ninja`. After a restart of that test, `--attach` failed with a
conflict in `.ninja_log`.

**Cause.** Since [plain-ninja-keeps-foreign-output](plain-ninja-keeps-foreign-output.md) the client revises that log
after publishing it.

**Fix.** A task's `.ninja_log` replaces the local one without a comparison.

**Test.** `NinjaRecordsIT.logThatATaskWritesIsNoConflictForALaterAttempt`.
