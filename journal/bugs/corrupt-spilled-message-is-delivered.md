# A corrupt spilled message is delivered

Found by a model tester. One changed byte in a live channel log reached the receiver, and the run succeeded.

**Cause.** A log was first hashed when it was saved.

**Fix.** The worker keeps a CRC-32C of every 32 KiB that it writes, verifies each block that it reads, and verifies the whole file
before it is saved. Any failed read for a receiver ends the sender as a worker failure, so it runs again. The file format is
unchanged.

**Test.** `ChannelServiceTest#corruptLiveLogIsNeitherDeliveredNorSaved`.

**Cost.** A sender's logs are read again at its exit.
