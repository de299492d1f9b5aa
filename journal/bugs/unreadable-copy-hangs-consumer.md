# A copy with a read error hung its consumer

- **Found by:** a model tester.
- **How it showed:** The task waited on `inputs`, and the copy stayed listed.
- **Cause:** Only a wrong checksum removed a copy.
- **Fix:** A failed read removes and reports it too. The file is kept and tried again: deleting it would let the scrubber destroy a whole store during a brief disk fault.
- **Test:** `DamagedCopiesTest#anUnreadableCopyIsReportedAndKeptUntilItIsReadable`
