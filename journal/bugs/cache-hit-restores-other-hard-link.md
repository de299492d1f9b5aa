# A cache hit overwrote a user's file

- **Found by** a model tester.
- **How it showed:** After `ln build/app baseline` and a relink, a later cache hit of that link replaced another `baseline`.
- **Cause:** The cached result had the other name as an output, without an observation.
- **Fix:** See [staging-cleanup-reverts-linked-output](staging-cleanup-reverts-linked-output.md).
- **Test:** `NinjaHardLinksIT#cachedLinkLeavesAFormerHardLinkOfItsOutputAlone`.
