# A lost log was answered as empty

- **Found by:** a model tester.
- **How it showed:** `logs --attempt 1` printed nothing and exited with 0 after a new disk.
- **Cause:** The worker took a missing archive for an empty log.
- **Fix:** Only the incarnation that ran the attempt may conclude that, and not after it has failed to archive the log. Cost: the empty log of an attempt that died with its worker is an error too.
- **Test:** `TaskLogsTest#reportsALogThatALaterIncarnationLacksAsLost`, `#reportsALogThatCouldNotBeArchivedAsLost`
