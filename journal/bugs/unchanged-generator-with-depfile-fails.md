# A generator that wrote nothing failed

- **Found by** a model tester, in the fix of [sccache-links-stale-object](sccache-links-stale-object.md).
- **How it showed:** An unobservable edge with a depfile and `restat`, which writes only changed files, failed in every build after the first.
- **Cause:** It was taken for a compile that a shared server had taken over.
- **Fix:** The plan says which edges always write. Those with `restat` do not.
- **Test:** `NinjaFilesIT#compileThatASharedServerHasTakenOverFailsUnlessItHasRestat`
