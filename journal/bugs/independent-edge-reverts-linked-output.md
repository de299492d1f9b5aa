# Two independent edges with hard-linked outputs reverted each other

- **Found by** a model tester.
- **How it showed:** After `hardlink(1)` had joined two identical programs, the next build replaced both, and one got its old content back.
- **Cause:** The linker's removal of its output made the other name an output.
- **Fix:** See [staging-cleanup-reverts-linked-output](staging-cleanup-reverts-linked-output.md).
- **Test:** `NinjaHardLinksIT#changeOfOneNameKeepsTheNewContentOfAnother`.
