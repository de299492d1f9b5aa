# An edit in an input directory was overwritten

- **Found by** a model tester.
- **How it showed:** An edge depends on a directory and writes a header into it. The build after an edit of that header replaced it and succeeded.
- **Cause:** The fix of [directory-input-overwrites-edit](directory-input-overwrites-edit.md) compared the directory's listing, which the edge's own file changes.
- **Fix:** A directory counts as changed only if another file that the edge has read in it differs, or if its time follows the edit.
- **Test:** `NinjaSourceEditsIT#editOfAnOutputInAnInputDirectoryIsKept`.
