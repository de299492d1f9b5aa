# An override replaced the local source

- **Found by:** a model tester.
- **How it showed:** After `restart --source FILE=stub`, an edge that ran `chmod +x FILE` made the stub an output, and `--attach` wrote it
  over the uncommitted file.
- **Cause:** The publisher did not know the overridden paths.
- **Fix:** An overridden path is never written, and the command names it.
- **Test:** `NinjaLocalFilesIT#neverWritesASourceThatARestartHasReplaced`
