# A partition blocked a `receive` and truncated an output

- **Found by** a model tester, in a fix.
- **How it showed:** `timeout 15 generate | sort` succeeded with 3 of 6 rows.
- **Cause:** A `receive` waited again while its sender was disconnected, which was not counted as a delay.
- **Fix:** That change was [undone](lost-sender-expires-receive-timeout.md).
- **Test:** `WorkerPartitionIT#receiveThatAPartitionHoldsTruncatesNoOutput`
