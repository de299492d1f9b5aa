# A changed input did not pass an intermediate edge

**Found by** a model tester. A manifest was generated in two steps, and its source got new content with an old time.
Only the last step ran.

**Cause.** A change of content forced only the manifest's producer.

**Fix.** It forces every edge between that input and the manifest. Sources are stamped as they were before the first of
those.

**Test.** `ManifestRegeneratorTest.olderInputReachesTheManifestThroughAnIntermediateEdge`.
