# An edit of a declared output that no build had written was overwritten

- **Found by** a model tester.
- **How it showed:** A committed `config.h` was current, so `copy_if_different` never wrote it. The build after an edit replaced it and succeeded.
- **Cause:** The first fix of [declared-output-edit-overwritten](declared-output-edit-overwritten.md) protected only a file that a build had published.
- **Fix:** It is protected once its edge has a record.
- **Test:** `NinjaSourceEditsIT#editOfADeclaredOutputThatNoBuildHasWrittenIsKept`.
