# A changed undeclared input repeats the patch of a vendored source

- **Found by** a model, with random comparisons with `ninja`. It is what remains of [edit-of-vendored-source-repeats-patch](edit-of-vendored-source-repeats-patch.md).
- **How it shows:** The patch is applied twice and the build succeeds, or the patch refuses and fails until the source is restored.
- **Cause:** The edge runs for a changed observation, and no ancestor can restore the file.
- **Rejected, not built:** A formatter with a new configuration, a build counter and `copy_if_different` make the same calls. Refusing the change would fail those in every build, and
  ignoring their undeclared reads would leave them stale.
- **Failed attempt: reversion.** The client kept what a patching edge had found and left. If an edge that `ninja` would not have run patched its own result or failed on it, the command discarded the run,
  restored the originals, deleted the edge's stamps and ran again. An edited file was kept and named. On random projects with patches, 3 of 40 passed before and 90 of 90 after, and `git apply` and
  `ExternalProject` gave the result of a clean build. A model tester then found seven regressions in half an hour, and it was undone, since lost text is worse than a second patch:
  - Lost or overwritten text: [reversion-loses-consumed-source](reversion-loses-consumed-source.md), [reversion-deletes-only-backup](reversion-deletes-only-backup.md), [failed-edge-reverts-committed-source](failed-edge-reverts-committed-source.md).
  - Wrong artifacts: [reversion-drops-committed-patch](reversion-drops-committed-patch.md), [reverted-source-keeps-patched-nested-object](reverted-source-keeps-patched-nested-object.md).
  - Others: [reversion-resets-permissions](reversion-resets-permissions.md), [in-place-generator-fails-after-edit](in-place-generator-fails-after-edit.md).

  Five further rules made six of their scripts pass, but none covers the next case: an execution cannot be undone by path once the user or Git has changed a part of its effects. The last one has no fix, even in a version that only refuses.
- **Failed attempt: own files.** The reversion missed an edge that patches what it has extracted itself, or that also compiles. Covering those made an edit in a nested CMake build cost two runs and a full rebuild,
  and dropped the earlier entries of a history file.
- **Rejected, not built:** Giving only the task the originals. It has no original for an edited file or for one that the edge has created, and a patch that a marker file guards would leave the task with unpatched sources.
- **Fix:** The calls do not tell a patch from a formatter or a counter, but the content does: a repeated patch inserts text directly beside an identical copy (`DuplicatedText`). If an edge that `ninja` would not
  have run has done so, `RepeatedPatches` refuses the whole run before anything is written or recorded. It needs no stored original, so it also covers released records, edited files and unobservable edges.
  Writing the ancestors' results would date them after the edge's output, and the next build would then take the edge for one that `ninja` runs.
  A second `patch --batch` removes the change instead, which looks like a generator whose input was changed back, so the message in its log counts too.
- **Cost:** The work of a refused run is lost, except for cached compiles. A generator whose only change is a duplicated line is refused too, until its output is deleted.
- **Remains:** [changed-patch-applied-over-earlier-one](changed-patch-applied-over-earlier-one.md).
- **Tests:** `NinjaSourceEditsIT#changedUndeclaredInputDoesNotPatchAVendoredSourceTwice`, `#refusedRunWritesNothingAndTheRestoredSourceIsPatchedOnce`,
  `#refusedRebuildLeavesTheBuildUpToDateUntilTheOutputIsDeleted`, `#rebuildDoesNotReverseAPatch`, `#countersLogsAndGeneratorsChangeTheirOwnResults` and `DuplicatedTextTest`.
