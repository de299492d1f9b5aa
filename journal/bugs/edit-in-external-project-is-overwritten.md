# An edit of sources in the build directory was overwritten

- **Found by** a model tester.
- **How it showed:** `ExternalProject` extracted into the build directory. After an edit there, the next build extracted again and succeeded.
- **Cause:** In the build directory a changed output reruns its edge, which repairs damaged outputs.
- **Fix:** `SourceGuard` also covers a directory that an edge deletes and creates again. Once it has kept an edit there, that directory counts as one among the sources.
- **Test:** `NinjaSourceEditsIT#treeThatIsExtractedInTheBuildDirectoryBecomesEditable`.
- **Cost:** The build after the first edit fails and names the file.
- **Limit:** A file that an edge writes over in an existing directory of the build directory is still an output, and is repaired.
