# An output with a long path could not be downloaded

- **Found by:** The fixer of long paths on workers.
- **Symptom:** `download` failed with "File name too long".
- **Cause:** The client used absolute paths, which exceed `PATH_MAX` below the staging and backup directories.
- **Fix:** It reaches such files through temporary links to their ancestors, as workers do.
- **Test:** `LongPathsIT#artifactWithALongPathCanBeDownloaded`, which also replaces the outputs and moves a stale one.
