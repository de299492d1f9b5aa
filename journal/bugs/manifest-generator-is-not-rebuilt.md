# A compiled generator was not rebuilt

**Found by** a model tester. The flags of the edge that compiles the manifest's generator changed, or a header after
`ninja` had deleted its depfile. The old generator, manifest and outputs stayed.

**Cause.** Those edges were judged by modification times alone.

**Fix.** The stamp has the command of each that is not marked as a generator, and an edge with another or an unknown
command runs. For the depfile see [manifest-stale-after-plain-ninja](manifest-stale-after-plain-ninja.md).

**Test.** `ManifestRegeneratorTest.changedCommandRebuildsTheGeneratorOnce`.

**Cost.** Such a generator is compiled once more after another program has written the manifest.
