# A patch step was skipped after a new extraction

**Found by** a model tester. An external project was extracted into the source tree again, without the header that its
patch step adds. That step was skipped.

**Cause.** Since the fix of [edit-of-extracted-source-destroyed](edit-of-extracted-source-destroyed.md) the step did not
observe that header, and the stamps before it had identical content.

**Fix.** An edge with such a file in a directory that another edge creates observes the modification time of the first
output of that edge. Observing the file again was rejected, because an edit would then rerun the step.

**Test.** `NinjaRecordsIT.edgeAddsItsFileAgainToASourceDirectoryThatAnAncestorHasReplaced`.

**Cost.** As with `ninja`, touching that output reruns the step.
