# The expiry of a pause could overtake a renewal or a breakpoint hit

- **Found by** a model tester, at 5adff8b7.
- **How it showed:** Only in the code: a hit that was being committed would be released unseen.
- **Cause:** The expiry named only the epoch, which neither of those changes.
- **Fix:** It names the time to live that has expired, and is refused if that was replaced.
- **Test:** `LateDecisionsTest#expiryIsRefusedAfterARenewal`
