# A header of another build directory was taken for an edit

- **Found by** a model tester.
- **How it showed:** Two build directories generate one header among the sources. After the second had built another branch, the first kept that header and succeeded.
- **Cause:** The input had its old content again, so only its time showed that `ninja` would run the edge.
- **Fix:** `TouchedInputs` reruns the edge if such a file differs from the published version, and a declared source was touched after the file's last change.
- **Test:** `NinjaSourceEditsIT#touchedInputRestoresOnlyAFileThatHasChangedBefore`.
- **Cost:** As with `ninja`, touching that source also overwrites an earlier edit. A build without work reads the times of those sources.
- **Limit:** An edge that also patches an ancestor's files is not rerun.
