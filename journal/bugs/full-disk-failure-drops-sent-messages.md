# A sender that failed on a full disk had sent nothing

- **Found by:** a model tester.
- **How it showed:** A complete cut had `sent: 0` and `received: 3`.
- **Cause:** A lost result had no counters, although it can be final.
- **Fix:** It has them. Receivers are not pointed to its channel logs, which were not saved.
- **Test:** `FullDiskIT#senderWhoseLogExceedsTheDiskFailsWithThatCause`
