# An install from a second build directory conflicts (open)

**Found by** a model tester. Two build directories install to one prefix in the project. An install fails and keeps the
file of the other.

**Cause.** `OutputPublisher.revertsUnexpectedly` takes the newer file for an edit of an extracted source.

**Fix.** None yet. It was found too late for an attempt.

**Test.** `NinjaRecordsIT.installReplacesTheNewerFileOfAnotherBuildDirectory`, which is expected to fail.
