# A peer's stalled disk delayed a freeze by 5 s

- **Found by** a model tester, in a fix.
- **How it showed:** See the table in [cut-is-lost-before-slow-backup](cut-is-lost-before-slow-backup.md).
- **Cause:** The acknowledgement waited for the cut backup without a timeout.
- **Fix:** That change was undone.
- **Test:** `CutBackupIT#stalledPeerDoesNotKeepARunFromFreezing`
