# An edit of a declared output among the sources was overwritten

- **Found by** a model tester.
- **How it showed:** A custom command copies `config.def.h` to `config.h` in the source directory. The build after an edit of `config.h` replaced the edit and succeeded. `ninja` keeps it.
- **Cause:** `SourceGuard` protected only undeclared files.
- **Fix:** It also keeps a changed declared output unless `ninja` would run the edge. If no source has been touched and the run has only written the earlier version, the build fails once and names the file, and the next one uses it. Otherwise every build fails until it is moved away. Compiled files are never edits.
- **Test:** `NinjaSourceEditsIT#editOfADeclaredOutputStaysUntilItsInputChanges`.
- **Cost:** If two build directories write different text to one declared output among the sources, each keeps the other version after one failure, as `ninja` does silently.
