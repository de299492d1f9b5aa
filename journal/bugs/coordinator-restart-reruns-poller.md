# A coordinator restart reran a poller

- **Found by** a model tester. A regression of [other-sender-confirms-abandoned-poll](other-sender-confirms-abandoned-poll.md), which was never released.
- **How it showed:** A poller had an idle sender and a pending one, whose message it later got. After restarts of the coordinator its success counted as lost. The result was right.
- **Cause:** The [hold of a new leader](new-leader-releases-held-receiver.md) counted for every open sender, and the idle one never confirmed the polls.
  The idle sender also received from the poller, and so relayed the poller's own notice back to it.
- **Fix:** A hold of the leader counts only for the senders without a worker, and a notice only if it is too near to be the poller's own. The first rule alone left the case failing.
- **Test:** `UnreachableSenderTest#holdOfTheLeaderDoesNotCountForAnIdleSenderThatHasAWorker` and `#senderThatOnlyRelaysThePollersOwnNoticeNeedsNoConfirmation`
- **Cost:** If the leader holds a sender that has a worker, such as a relay, another sender's message still hides that a poller has given up on it.
