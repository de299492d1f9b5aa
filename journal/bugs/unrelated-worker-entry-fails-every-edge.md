# An unrelated entry on a worker failed every edge

- **Found by:** A model tester.
- **Symptom:** Every edge failed if the project's nearest ancestor on the worker had an entry whose name is not UTF-8, or if a component of the project's path was a dangling link there.
- **Cause:** The mount encoded the path from its `String`. The mount point was created through the link.
- **Fix:** The mount gets the bytes of the path. The skeleton omits a dangling link that is in the way, and such a link makes a worker that may write the ancestor use a skeleton too.
- **Test:** `MountPointsTest#sandboxHasATargetBelowADanglingLinkAndAnEntryWhoseNameIsNotUtf8`.
