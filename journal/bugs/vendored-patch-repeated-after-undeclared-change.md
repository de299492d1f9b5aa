# A changed undeclared input repeated the patch of a vendored source

- **Found by** a model, with random comparisons with `ninja`. It is what remained of [edit-of-vendored-source-repeats-patch](edit-of-vendored-source-repeats-patch.md).
- **How it showed:** The patch was applied twice and the build succeeded, or the patch refused and failed until the source was restored.
- **Cause:** The edge ran for a changed observation, and nothing could restore the file.
- **Fix:** The client keeps what a patching edge has found and left. If an edge that `ninja` would not have run patches its own result, or fails on it, the run is discarded, the earlier
  execution is reverted, and the command continues with another run. An edited file is kept and named. The leader now also reports a failure that has no files, since a patch that refuses writes none.
- **Tests:** `NinjaSourceEditsIT#changedUndeclaredInputDoesNotPatchAVendoredSourceTwice`, `#patchesOfAVendoredSourceEqualACleanBuild`, `#editOfAVendoredPatchIsNeitherRevertedNorPatched`,
  `#attachRevertsARepeatedPatchAndWritesNoOutputOfTheRun` and `#counterAdvancesOnlyIfNinjaWouldRunItsEdge`. `#changedUndeclaredInputDoesNotApplyAPatchTwice` expected a refusal before the same result, and now expects none.
- **Cost:** A second run, also for a formatter with a new configuration or a `copy_if_different` over a checked-in file, which make the same calls. Copies of the originals in the state directory.
  If the second run fails, the files stay unpatched until the next build.
- **Rejected, not built:**
  - Submitting the original before every execution: whether `ninja` would run an edge is known only after its ancestors, and a build counter would never advance.
  - Restoring only the patched files: an edge that checks a marker or its own stamp would skip the patch.
  - Writing the other results of the first run: they derive from the second patch.
- **Corrected during the fix:**
  - One mark of reversion for a whole edge let a second patch of its edited file pass, which random builds found. The mark is now by path.
  - Failing only once for an edited file left a `copy_if_different` stale afterwards. That now happens only if the edge has read the same files (`#keptEditIsUsedOnlyIfItsPatchHasTheSameInputs`).
  - A reversion emptied a clone or an extracted directory that it could not remove, which the edge then did not fill again (`#reversionKeepsACreatedDirectoryThatItCannotRemove`).
