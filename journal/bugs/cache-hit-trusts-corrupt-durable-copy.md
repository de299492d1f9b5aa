# A cache hit gave a receipt for a corrupt record

- **Found by:** a model tester.
- **How it showed:** The hit was listed on two machines, but one had no intact durable copy.
- **Cause:** It verified the unsynced extent, and not the record in the pin log. An ordinary pin of a logged blob did the same.
- **Fix:** Every pin reads the record, and appends the blob again unless that is intact. A rewrite takes whichever copy is intact.
- **Test:** `DamagedCopiesTest#aReceiptDoesNotRestOnACorruptRecord`. `BlobStoreTest#reportsASmallBlobAsDamagedWhileItIsOnlyCached` now has to destroy the record too.
