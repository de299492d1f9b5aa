# An install from a second build directory conflicted

**Found by** a model tester. Two build directories install to one prefix in the project. An install failed and kept the
file of the other.

**Cause.** `OutputPublisher.revertsUnexpectedly` took the newer file for an edit of an extracted source.

**Fix.** That check exists for edges that `ninja` would not run again. It no longer applies to an edge with a missing
output, such as an install, which `ninja` runs every time.

**Test.** `NinjaRecordsIT.installReplacesTheNewerFileOfAnotherBuildDirectory`.
