# A full disk made a publication delete a source

- **Found by:** a model tester.
- **How it showed:** An edge reformatted a source on a full file system other than that of the build directory. The command failed, and the
  source was gone.
- **Cause:** Across file systems `Files.move` deletes the target and then copies. Links were also deleted before they were created.
- **Fix:** `AtomicFiles` creates the file or link beside its target and renames it. Deletions follow the writes.
- **Test:** `AtomicFilesTest`
