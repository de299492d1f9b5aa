# A saved log that exceeds the receiver's disk hangs the run

Found by a model tester. A receiver on a disk of 300 MiB never got a message from a saved log of 400 MB.

**Cause.** Its worker fetched the whole blob first, and retried the lack of space forever.

**Fix.** A log that would take the headroom of the disk is read from its holders in verified ranges.

**Test.** `LargeChannelLogIT`.
