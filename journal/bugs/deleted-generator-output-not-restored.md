# A deleted output of the generator was not restored

**Found by** a model tester. With `build build.ninja config.h: configure`, a deleted `config.h` left no work to do.

**Cause.** Of that edge's outputs only the manifest was examined.

**Fix.** The generator runs if any of its outputs is missing.

**Test.** `ManifestRegeneratorTest.regeneratesWithoutItsDepfileOrAFurtherOutput`.
