# A download of selected paths did not name an output with another executable bit

- **Found by** a model tester, by reading the code, and reproduced by a model.
- **How it showed:** A restart made `b` executable. `download RUN a` left the old `b` without a notice.
- **Cause:** The recorded version of an output was only the digest of its content.
- **Fix:** The list of artifacts has `executable`, and the version includes that and whether the output is a link.
- **Test:** `DownloadIT#downloadOfSelectedPathsNamesAnOutputWithAnotherExecutableBit`.
- **Cost:** An executable or link that an earlier release has downloaded is named as superseded until it is downloaded again.
