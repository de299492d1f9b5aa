# A deleted pin log still gave receipts

- **Found by:** a model tester.
- **How it showed:** Artifacts that were saved afterwards were gone at the next start.
- **Cause:** The worker appended to the unlinked file.
- **Fix:** The log's inode and length are checked before each append, after each sync and for each audit, and a log that fails is rewritten.
- **Test:** `DamagedCopiesTest#aReceiptDoesNotRestOnADeletedOrTruncatedLog`
