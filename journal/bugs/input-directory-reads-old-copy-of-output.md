# An added directory brought an old copy of an output

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** One task read the local copy and its sibling the generated file.
- **Cause:** A restart did not repeat the submission's check.
- **Fix:** It does, for submitted and uploaded directories.
- **Test:** `RestartInputsIT#directoryWithAnOldCopyOfAnOutputNeedsThatOutputToo`
