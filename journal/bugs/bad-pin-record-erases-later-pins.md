# One bad record erased all later pins

- **Found by:** a model tester.
- **How it showed:** A flipped bit in one run's record lost another run's artifact at the next start.
- **Cause:** Replay took the first invalid record for a torn tail and truncated the log.
- **Fix:** Replay searches for the next intact record. A small blob may itself hold a pin log, so records after damage only add pins. The format is unchanged.
- **Test:** `DamagedCopiesTest#aCorruptRecordCostsOnlyItsOwnPin`, `#theContentOfACorruptRecordRemovesNoPin`
