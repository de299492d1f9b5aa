# Each change of the configuration was a full build

- **Found by** a model tester.
- **How it showed:** With Ninja Multi-Config, a build of Release made the next build of Debug run every edge, and repeat its `POST_BUILD` commands.
- **Cause:** That of [option-toggle-repeats-patch](option-toggle-repeats-patch.md).
- **Fix:** Likewise. The link in the tester's script still runs again, as it must: it appends to a file that the other configuration has changed.
- **Test:** `NinjaSourceWritersIT#edgesThatReturnToTheManifestAreUpToDate`.
