# A disturbed sender hung a cycle

**Found by** a model tester. A pause cut a producer's rows short, and it and its store then waited for each other.

**Cause.** A disturbed attempt ran to its end.

**Fix.** As in [pause-fails-receiver-of-disturbed-sender](pause-fails-receiver-of-disturbed-sender.md).

**Test.** `DisturbedAttemptIT#disturbedSenderNeitherFailsItsReceiverNorWaitsForIt`.
