# `--attach` kept the outputs of superseded attempts

- **Found by:** a model tester.
- **How it showed:** A failed run was published, repaired by `restart --source` and attached. Files that only the superseded attempts had
  written stayed.
- **Cause:** Outputs are changes to the submitted tree, but were applied to a directory that had the first publication.
- **Fix:** `PublishedVersions` records each version before it is written. A later publication of the run returns every other recorded path
  to its submitted version, whose content `SubmittedFiles` downloads from the run.
- **Test:** `NinjaLocalFilesIT#attachUndoesTheOutputsOfSupersededAttempts`
- **Cost and limits:** The mode that a superseded attempt gave to an existing directory stays.
