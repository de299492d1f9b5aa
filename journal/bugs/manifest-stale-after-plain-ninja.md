# A missing depfile counted as an empty one

**Found by** a model tester. `ninja` deleted the generator's depfile, and an edit of a file from it then regenerated
nothing.

**Cause.** `Depfiles` returned no inputs for a missing or malformed file.

**Fix.** The inputs are then unknown, and the generator runs.

**Test.** `ManifestRegeneratorTest.regeneratesWithoutItsDepfileOrAFurtherOutput`.

**Cost.** A generator that declares a depfile and writes none runs in every build.
