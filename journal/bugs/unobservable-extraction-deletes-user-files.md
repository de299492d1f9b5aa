# An unobservable extraction deleted the user's files

- **Found by** a model tester.
- **How it showed:** An `ExternalProject` that downloads from a loopback address ran in every build, and deleted a file that the user had added to its sources.
- **Cause:** Edits were protected only by not running the edge.
- **Fix:** `SourceGuard` needs no observations. See [edit-destroyed-behind-restat-edge](edit-destroyed-behind-restat-edge.md).
- **Test:** `NinjaSourceEditsIT#unobservableExtractionKeepsAnAddedFile`.
- **Cost:** Every build fails and names the file while it is there, because an unobservable result is never reused.
