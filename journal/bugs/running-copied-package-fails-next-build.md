# `__pycache__` in a staged package failed the next build

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** After an import of a package that an edge copies into the build directory, one build failed and named a `.pyc` file.
- **Cause:** `SourceGuard` took it for a file that the user had added.
- **Fix:** It ignores `__pycache__`.
- **Test:** `NinjaSourceEditsIT#compiledFileIsNoEdit`.
