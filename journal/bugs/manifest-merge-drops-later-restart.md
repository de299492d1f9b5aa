# The merge of a manifest dropped a later override

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** `restart --command` was acknowledged while the generator ran, and had no effect.
- **Cause:** The merge starts from the local files, without overrides.
- **Fix:** A restart with an override is refused while a merge is outstanding, unless it replaces an input of the manifest again.
- **Test:** `EndOfRunTest#overrideThatTheMergeWouldDropIsRefused`
