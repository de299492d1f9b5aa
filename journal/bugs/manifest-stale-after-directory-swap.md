# A replaced directory did not regenerate the manifest

**Found by** a model tester. A subproject was replaced by renaming directories or by changing a link, and the old flags
stayed.

**Cause.** `ManifestStamps` hashed only files with a later ctime, at their old real paths.

**Fix.** It hashes every input, at the path by which the manifest names it.

**Test.** `ManifestRegeneratorTest.regeneratesIfADirectoryOfAnInputIsReplaced`.

**Cost.** A build that its summary does not end hashes the generator's inputs. A stamp of an earlier release causes one
regeneration.
