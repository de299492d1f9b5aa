# A long `exec` command failed through a follower

- **Found by** a model tester.
- **How it showed:** With a URL of over 8 KiB it exited with 5 and "Maximum line length limit exceeded". Far above the limit of 64 KiB the message was "Broken pipe".
- **Cause:** A redirect repeats the URL, and the client had HttpCore's default limit for a header line.
- **Fix:** The client accepts lines of 128 KiB, and itself refuses a URL of over 64 KiB.
- **Test:** `LongCommandIT`
