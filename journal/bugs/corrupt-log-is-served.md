# `logs` printed corrupt bytes

- **Found by:** a model tester.
- **How it showed:** The second read after a flipped bit exited with 0.
- **Cause:** A blob was verified once and then trusted for as long as its modification time stayed the same.
- **Fix:** That cache is deleted. A stream compares each block of 64 KiB with a SHA-256 from the first verification of the whole blob. Verifying the whole blob for each range would be quadratic.
- **Test:** `DamagedCopiesTest#aStreamReturnsNoByteThatChangedAfterAnEarlierVerification`
