# An adopted run had read an old host file

**Found by** a model tester. A header outside the work tree changed after a command was interrupted. The repeated
command waited for the old run and succeeded with its program.

**Cause.** Only uploaded files and options were compared before the adoption, and nothing after it.

**Fix.** When an adopted run has ended, the command checks the host files of all its results. It plans again unless the
run has succeeded and each is known to be current. A check before the adoption would miss the tasks that are still
running.

**Test.** `NinjaRecordsIT.adoptedRunThatHasReadAnOldHostFileIsNotTheResult`.

**Cost.** The failed or unobservable tasks of an adopted run execute once more.
