# An edit of a formatted input behind a symbolic link was ignored

- **Found by** a model tester.
- **How it showed:** In a project configured through a link, the build had no work to do after an edit of an input that its edge rewrites.
- **Cause:** Observations have real paths, but the declared inputs were only normalized, so the file counted as undeclared.
- **Fix:** Declared inputs are resolved through links.
- **Test:** `NinjaSourceEditsIT#editOfAnInputBehindASymbolicLinkRerunsItsFormatter`.
