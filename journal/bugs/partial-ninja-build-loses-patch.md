# A partial build of plain ninja lost a patch

- **Found by** a model tester.
- **How it showed:** `ninja` ran the edge that creates a file, and not the one that patches it. `freezeframe ninja` then succeeded with the unpatched file.
- **Cause:** The file was its creator's recorded output again, and the patching edge does not observe it.
- **Fix:** If Ninja's log has the creator later than the patching edge, the creator runs again, and the patch follows as after any replacement (`PartialNinjaBuilds`).
- **Test:** `NinjaSourceWritersIT#patchFollowsAnExtractionThatNinjaHasRepeatedAlone`.
