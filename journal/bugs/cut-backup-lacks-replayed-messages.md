# A cut's backup lacked the messages that a restart replays

Found by a model tester. A receiver was restarted in a frozen run, and the sender's worker died within 2 s. `messages` was incomplete.

**Cause.** A backup omits what the receiver's last pull reported as consumed. The sender's worker could record the new cut before the
superseded receiver had disconnected, and copied the rest only at its next check.

**Fix.** The leader sends each sender's worker the current attempt of a restarted receiver, in the frame that carries the epoch or an
earlier one, and again in a new session. The count of an earlier attempt is ignored.

**Rejected.** Ignoring all counts after any restart needs no new frame, but would copy every log whole at each later freeze.

**Test.** `SupersededChannelIT#replayedMessagesSurviveTheirSendersWorker`, `ChannelServiceTest#backupContainsWhatASupersededReceiverHasConsumed`.
