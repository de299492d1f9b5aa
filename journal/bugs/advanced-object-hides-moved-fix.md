# A nested build missed a source that was moved in after an override

- **Found by** a model tester. It was a regression of 0a19352c.
- **How it showed:** One edge builds an object with a nested `make`. Another reads it and gets `restart --env`. A fixed copy of the source is written during the pause,
  and moved over the source after the build. Later builds succeeded with the old content.
- **Cause:** Advancing the times of what the attempt had read lost their order, among themselves and relative to versions that arrived later. The object then looked newer than the fix.
  For the same reason an outdated object looked current if the attempt had read both it and its source.
- **Fix:** `FileDigests` keeps the order of the advanced times. A file whose time has increased since the last build, but not beyond the advanced times, follows them.
- **Rejected:** Raising every changed file, because an old object that is restored with `mv` would then be newer than its source.
- **Tests:** `NinjaNestedBuildsIT#nextBuildFollowsASourceMovedAfterAnOverride` and `#outdatedObjectStaysOlderThanItsSourceIfAnOverrideReadsBoth`.
  `#restoredObjectStaysOlderThanItsSourceAfterAnOverride` guards against the rejected rule, and passed before the fix too.
- **Cost:** Files that arrive with times before the last override all get one time, so a nested build can repeat more.
