# `--source` behind a symbolic link replaced the link

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The link became a directory with one file, and the run succeeded.
- **Cause:** The path was never looked up in the submitted tree.
- **Fix:** A path that is, or lies below, anything but a regular file in real directories is refused.
- **Test:** `RestartInputsIT#sourceMustNameARegularFileByItsRealPath`
