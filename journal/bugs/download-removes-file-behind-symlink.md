# A download took a file from behind a symbolic link

- **Found by:** a model tester.
- **How it showed:** `output/bin` had been moved and replaced by a link. The next download moved the stale `bin/tool` out of the link's
  target.
- **Cause:** Only the parents of new outputs were checked for links.
- **Fix:** Every lookup in the output directory treats a path behind a link as absent.
- **Test:** `OutputDirectoryTest#leavesAStaleOutputBehindASymbolicLink`
