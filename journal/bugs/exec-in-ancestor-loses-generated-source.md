# An exec in an ancestor lost a generated source

- **Found by** a model tester.
- **How it showed:** After `exec` in an ancestor, the header that an edge had written among the sources was withheld. Later builds succeeded with the old one.
- **Cause:** The edge was recorded as up to date, and its record does not observe such a file.
- **Fix:** `ConflictRecords` makes an edge outdated whenever the publication leaves out or undoes one of its changes, and not only for a conflict.
- **Cost:** Those edges run once more.
- **Test:** `NinjaSourceWritersIT#sourceThatExecHasWithheldIsWrittenInTheNextBuild`.
