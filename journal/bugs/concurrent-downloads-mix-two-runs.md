# Overlapping downloads mixed two runs

- **Found by:** a model tester.
- **How it showed:** Two downloads into one directory both succeeded, and left files of both runs.
- **Cause:** Nothing excluded a second download.
- **Fix:** `DownloadLock` admits one at a time. It also shows that any other staging directory is abandoned, which a process ID cannot show
  across PID namespaces.
- **Test:** `OutputDirectoryTest#secondDownloadWaitsForTheFirst`
- **Cost and limits:** A download waits as long as another one into its directory runs or is stopped.
