# A Python script took its deadline from another program

- **Found by** a model fixer, as what remained of [pause-misses-deadline-from-helper](pause-misses-deadline-from-helper.md).
- **How it showed:** A script compared two outputs of `os.popen('date +%s')` across a pause of 4 s, and its truncated result was saved.
- **Cause:** Only shells were judged by the programs that they start.
- **Fix:** `PythonCommands` translates each literal command of a Python script for `HelperPrograms`. Any other command may read a clock.
- **The same mistake:** A compiled program that imports `popen`, `system`, `posix_spawn` or an `exec` function now counts as a clock reader. So does awk with `getline` from a command, `system` or `srand()`. Files that a helper script sources are read, and so are those of awk's `--file`, `-E`, `-i` and `-W exec`.
- **Test:** `DisturbedAttemptIT#pauseChangesNoResultThroughAHelperOfAPythonScript`, `DisturbanceTest#longStopDisturbsProgramsThatCanTakeTheTimeFromAnother`.
- **Cost:** Those programs run again after a long pause.
