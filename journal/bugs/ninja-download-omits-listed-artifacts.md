# A download of a Ninja run omitted listed artifacts

- **Found by:** a model tester.
- **How it showed:** `artifacts` listed an empty output directory that `download` left out, and files that a later edge had moved.
- **Cause:** The list and the download selected outputs by different rules.
- **Fix:** Both use `FinalOutputs`. A download includes the empty directories.
- **Test:** `DownloadIT#ninjaRunDeliversExactlyTheArtifactsThatItLists`
