# A corrupt channel log hangs its receiver

Found by a model tester. After the first bytes of a live log had changed, the receiver waited forever.

**Cause.** A failed read was retried without end, although the log has no other copy.

**Fix.** The worker keeps a CRC-32C of every 32 KiB that it writes, verifies each block that it reads, and verifies the whole file
before it is saved. Any failed read for a receiver ends the sender as a worker failure, so it runs again. The file format is
unchanged.

**Test.** `ChannelServiceTest#corruptLiveLogIsNeitherDeliveredNorSaved`.
