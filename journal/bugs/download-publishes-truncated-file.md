# A download published a truncated file

- **Found by:** a model tester.
- **How it showed:** With overlapping paths and broken connections to the followers, a download succeeded with 2.9 of 12 MB.
- **Cause:** The leader had sent the file once and deferred it once. Its entry counted as proof of the deferred transfer, which had
  truncated the file.
- **Fix:** The client forgets the entries of deferred files before it requests them.
- **Test:** `DownloadReaderTest`
