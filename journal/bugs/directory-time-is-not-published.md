# The time of a new directory was not published

- **Found by:** a model tester.
- **How it showed:** A command set the modification time of a directory, and the client's copy had the time of the publication.
- **Cause:** The client applied times only to files and links.
- **Fix:** A directory that the publication creates gets its recorded time at the end, unless another task has written below it.
- **Test:** `NinjaEdgeFilesIT#keepsTheModificationTimeOfANewDirectory`
- **Cost and limits:** A task that changes only the time of an existing directory has no output for it.
