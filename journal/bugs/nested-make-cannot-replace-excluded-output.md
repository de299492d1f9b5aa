# A nested `make` cannot replace an excluded output (open)

- **Found by** a model tester, as a cost of [guarded-copy-replaces-excluded-output](guarded-copy-replaces-excluded-output.md).
- **How it shows:** `make` inspects its target among the sources, and `cp` creates it. If that is excluded from the upload, the build fails, keeps the old file and names it.
- **Cause:** These are the calls of `test -e F || cp`, and `make` too might have kept the file if it had seen it.
- **Decision:** The refusal stays. It loses nothing, whereas the earlier behavior silently replaced a file that is created only once.
- **Test:** `NinjaNestedBuildsIT#nestedMakeReplacesItsExcludedOutput` is expected to fail.
