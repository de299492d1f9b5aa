# A read-only disk failed a task for good

- **Found by** a model tester.
- **How it showed:** A worker's file system became read-only under a task that redirects its output to a file. The run failed although two healthy workers were idle.
- **Cause:** Only a failed save revealed a broken disk, and a failure with an empty log saves nothing.
- **Fix:** After any failure the worker sets the modification time of its data directory. `EROFS` or `EIO` makes the attempt lost instead.
- **Test:** `ReadOnlyDiskIT`.
