# An edit of a patched source repeats the patch (open)

**Found by** a model tester. After an edit of a file that one edge extracts and another patches, the patch fails in
every build. `ninja` builds the edit.

**Cause.** The patch has read and rewritten the file, so the edit makes it outdated, while the extraction stays up to
date.

**Fix.** None yet. It was found too late for an attempt.

**Test.** `NinjaRecordsIT.editOfAPatchedSourceDoesNotRepeatThePatch`, which is expected to fail.
