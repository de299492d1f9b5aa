# A corrupt copy that nobody read counted as saved

- **Found by:** a model tester.
- **How it showed:** One flipped bit, and much later the loss of the other disk, lost the artifact.
- **Cause:** Only reads verified copies.
- **Fix:** `Scrubber` verifies the pinned blobs and the pin log after each start and then periodically. Cost: about 1 MiB/s of reads for each worker on average, or a pass a day on a large store. Damage still counts as a copy until the next pass.
- **Test:** `DamagedCopiesTest#theScrubberReportsACorruptBlobThatNobodyReads`, `#theScrubberRewritesACorruptRecord`
