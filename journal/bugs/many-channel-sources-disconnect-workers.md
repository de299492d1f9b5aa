# Receivers with many senders disconnect their workers

Found by a model tester. With 64 collectors of 30,000 senders on two workers, the workers lost their sessions again and again, and
the collectors never ended.

**Cause.** The leader queued all fragments of a desired state at once, the transport closes a connection with 64 MiB unsent, and
each new session began with the same state.

**Fix.** `PacedSender` passes frames to a worker's connection as it drains. The source of an empty log no longer lists its
holders.

**Test.** `PacedSenderTest`.

**Not measured.** The reproduction sends no message. A worker keeps each inbound channel in its heap, and a channel with messages
takes more.
