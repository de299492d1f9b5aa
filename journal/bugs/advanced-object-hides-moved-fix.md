# A nested build misses a source that is moved in after an override (open)

- **Found by** a model tester. It is a regression of 0a19352c.
- **How it shows:** One edge builds an object with a nested `make`. Another reads it, writes several files, and gets `restart --env`. A fixed copy of the source is written during the pause,
  and moved over the source after the build. Later builds succeed with the old content.
- **Cause:** `OutputPublisher#markIrregularFiles` also advances the modification times of other edges' outputs that the attempt has read. `FileDigests#selectMinModifiedTime` raises
  a changed file only if its ctime precedes the publication, so `make` sees the object as newer.
- **Fix:** None has been attempted. To try: raise every changed file to the last publication time.
- **Test:** `NinjaNestedBuildsIT#nextBuildFollowsASourceMovedAfterAnOverride`, expected to fail.
