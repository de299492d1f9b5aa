# A refreshed split index of Git was published

- **Found by:** a model tester.
- **How it showed:** With `core.splitIndex`, `git describe --dirty` in an edge made `.git/index` an output, and `git add` during the build
  failed it.
- **Cause:** A split index never counted as merely refreshed.
- **Fix:** `GitIndex` merges it with its shared index before it compares the entries. Changes of `sharedindex.*` are dropped together with
  the index.
- **Test:** `NinjaPublicationIT#gitGivesItsLocalAnswersAndKeepsItsIndex`, with two new parameters
