# A mistyped `--input` failed its task for good

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** Every later attempt failed with `setup_failed`.
- **Cause:** Any path below an output directory was accepted, and an input cannot be removed.
- **Fix:** A path that the output lacks is refused. If the producer has no result yet, the task gets the whole directory.
- **Test:** `RestartInputsIT#pathThatAnOutputDirectoryLacksIsRefused`
