# A checkout without a build loses a patch

- **Found by** a model tester, as a variant of [returning-edge-skips-patch-after-one-checkout](returning-edge-skips-patch-after-one-checkout.md).
- **How it showed:** Only one branch patches a source, and the build of another branch had no work. After the return, builds succeeded with the unpatched file.
- **Cause:** A build without work updates no record. Git writes the patch before the source, so the source counts as a later edit.
- **Attempts:** None, for lack of time. The tester proposes to run the edge if a source is touched and the file has the content that the edge read, which no record keeps.
- **Test:** `NinjaSourceWritersIT#patchFollowsACheckoutAfterABuildWithoutWork`.
- **Closed** by [local edges](../ninja-local-edges.md).
