# A changed undeclared input repeats the patch of a vendored source (open)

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
- **Fix left to try:** Give only the task the originals, in its own layer, and publish its result as usual. That writes no old content, but still needs a rule for edited files and for commits.
- **Test:** `NinjaSourceEditsIT#changedUndeclaredInputDoesNotPatchAVendoredSourceTwice`, expected to fail.
