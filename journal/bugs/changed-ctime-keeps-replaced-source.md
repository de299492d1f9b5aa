# A `chmod` kept the objects of a replaced source

- **Found by** a model tester.
- **How it showed:** After `restart --source` for a nested `make`, `chmod -R` ran on the sources. The next build kept the replacement's objects.
- **Cause:** The local file was dated after the outputs only if its ctime preceded the publication.
- **Fix:** It also is if its content differs from what the run saw, while its modification time is the submitted one.
- **Test:** `NinjaNestedBuildsIT#nextBuildUndoesAReplacedSourceWhoseModeHasChanged`.
