# Old local files were merged into an artifact directory

- **Found by:** a model tester.
- **How it showed:** A release had a file that its producer no longer wrote.
- **Cause:** The artifact was written over the source directory, and directories merge.
- **Fix:** An input directory first clears its path.
- **Test:** `DeclaredPathsIT#anArtifactReplacesTheLocalDirectoryAtItsPath`
