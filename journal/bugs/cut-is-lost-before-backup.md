# A frozen cut is lost before its backup

Found by a model tester. A worker that was killed right after `frozen` took its part of the cut with it.

**Cause.** The copy began one to two seconds after the acknowledgement.

**Fix.** The copy begins at once, and the acknowledgement waits for it. The next peer is asked after 80 ms without an answer.

**Test.** `ChannelServiceTest#cutIsReportedOnlyAfterItsBackupStep`.

**What remained.** The wait ended after 700 ms: see `cut-is-lost-before-slow-backup.md`.

**Cost.** Median time of 15 pause requests to four local workers with 60 sleeping tasks, one run each, at a load average of 150 on
32 cores: 150 ms at 897d5b6f and 204 ms after the fix, whose build had no start-up cache. With 50,000 messages of 100 bytes in flight:
96 ms and 220 ms. The first pause of the new workers took 317 ms and 751 ms.
