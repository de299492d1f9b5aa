# An edit makes a returning edge repeat its patch

- **Found by** a model tester.
- **How it showed:** A patched source was edited, and the CMake option of the patch was turned off for one build. The file was then patched twice, or `patch -N` failed in every build.
- **Cause:** `ResultRecorder.listReplacedAbsentEdges` takes any difference from the published version for a replacement, and drops the record.
- **Attempts:** None, for lack of time. That comparison is the fix of [returning-edge-skips-patch](returning-edge-skips-patch.md). `EdgeRecord.was_absent` might replace it for patched files.
- **Test:** `NinjaSourceWritersIT#patchThatReturnsToTheManifestIsNotRepeatedAfterAnEdit`.
- **Closed** by [local edges](../ninja-local-edges.md).
