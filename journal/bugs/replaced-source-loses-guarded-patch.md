# A replaced source lost a patch that has a marker file

- **Found by** a model tester, in the fix of [replaced-source-repeats-patch-of-other-file](replaced-source-repeats-patch-of-other-file.md).
- **How it showed:** An edge ran `sed -i` on several headers unless its marker file existed, and `restart --source` had replaced one. Later builds succeeded without the patch of another one.
- **Cause:** The patches were withheld, but the marker was published, so the next execution did nothing.
- **Fix:** They are withheld only if the edge has written nothing else but one declared output.
- **Cost:** An edge with other files, such as a backup, has the earlier behavior: [replaced-source-repeats-earlier-patch](replaced-source-repeats-earlier-patch.md).
- **Test:** `NinjaSourceWritersIT#patchWithAMarkerFileSurvivesTheReplacementOfAnotherSource`.
