# A generator was skipped after an ancestor had deleted its file

- **Found by** a model tester.
- **How it showed:** An edge emptied a directory among the sources. A later generator did not run again, and the build succeeded without its file.
- **Cause:** The generator followed only ancestors that had created its paths.
- **Fix:** That of [edit-destroyed-behind-restat-edge](edit-destroyed-behind-restat-edge.md), for which a deletion is a replacement.
- **Test:** `NinjaSourceEditsIT#generatorFollowsAnAncestorThatHasDeletedItsFile`.
