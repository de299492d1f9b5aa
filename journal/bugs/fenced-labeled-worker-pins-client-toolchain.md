# A build required the client's compiler while its workers were fenced

- **Found by** a model tester, in a fix.
- **How it showed:** It was accepted, and failed when the workers with its label returned.
- **Cause:** Fenced workers were awaited only if no worker at all was reachable.
- **Fix:** They are whenever no other worker matches.
- **Test:** `ToolchainIT#buildIsRefusedWhileTheOnlyWorkerWithItsLabelIsFenced`
