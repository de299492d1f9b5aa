# `--attach` after an upgrade reported a false conflict

- **Found by:** a model tester.
- **How it showed:** A run that the previous release had published was restarted. The new client took the first outputs for local edits.
- **Cause:** The fix of [hidden-file-overwritten](hidden-file-overwritten.md) accepted only versions in a record that the old client never
  wrote.
- **Fix:** If the state says that the run has been published and the record lacks it, the digests in the state stand in.
- **Test:** `NinjaLocalFilesIT#attachReplacesTheOutputsOfAReleaseThatKeptNoRecordOfPublications`
- **Cost and limits:** Files that only the superseded attempts of such a run wrote are not removed.
