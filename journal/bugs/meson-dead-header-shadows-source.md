# A dead output of Meson shadowed a source

**Found by** a model tester. A commit replaced a generated header with a checked-in one, and the old header was still
compiled.

**Cause.** Meson deletes former outputs with `ninja -t cleandead`, which knows only those in `.ninja_log`.

**Fix.** The stamp of a Meson manifest lists its outputs. Those that the next manifest does not name are deleted, and
the generator runs again in case it now writes one of them. Creating `.ninja_log` was rejected, because its header
depends on the version of `ninja`. Other builds keep dead outputs, as with `ninja`.

**Test.** `ManifestRegeneratorTest.deletesTheDeadOutputsOfAMesonBuildOnly`.

**Cost.** A second regeneration whenever a dead output is deleted.
