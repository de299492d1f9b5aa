# The first build after `ninja` repeated a patch

- **Found by** a model tester.
- **How it showed:** A vendored source was patched twice, and the build succeeded.
- **Cause:** The first build runs every edge, and no edge restores that source.
- **Fix:** If `ninja` has built the edge and would not run it, its change of a file that it has read is left out. That build fails and names the file, and the next one uses it.
- **Test:** `NinjaSourceEditsIT#firstBuildAfterNinjaDoesNotRepeatItsPatch`.
- **Limit:** Another output of the same edge that derives from the second patch stays. A patch that refuses to be repeated fails until the source is restored.
