# Object files of a manual `make` counted as edits

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** After `make` in a vendored directory and a further edit, every build failed and named the object files.
- **Cause:** `SourceGuard` took every version that it had not published for an edit.
- **Fix:** An ELF file or archive in place of a published file is replaced by a new version. Times cannot tell it from an edit.
- **Test:** `NinjaSourceEditsIT#compiledFileIsNoEdit`.
- **Limit:** Other files that such a tool has written differently must be deleted once.
