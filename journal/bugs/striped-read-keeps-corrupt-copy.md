# A corrupt copy that a striped download had read stayed listed

- **Found by:** a model tester.
- **How it showed:** The consumer fell back to the producer, and the replica was never replaced.
- **Cause:** Only the download on a single stream reported corrupt content.
- **Fix:** Every source of a corrupt striped download, and the producer of a corrupt offer, verifies its copy.
- **Test:** `StripedDownloadTest#reportsCorruptStripesToAHolderThatIsNotAskedAgain`
