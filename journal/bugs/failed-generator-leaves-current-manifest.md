# The manifest of a failed generator counted as current

**Found by** a model tester. The generator failed after writing half of `build.ninja`, and the next build succeeded with
that half.

**Cause.** Nothing recorded the failure, and the file was newer than its inputs.

**Fix.** The stamp names each edge before it starts, until the regeneration has succeeded. That also covers a killed
client.

**Test.** `ManifestRegeneratorTest.regeneratesAfterAGeneratorHasFailedWithANewManifest`.
