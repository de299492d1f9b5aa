# Another sender's message hid that a poller had given up

- **Found by** a model fixer from the code, and reproduced on a local cluster.
- **How it showed:** A task polled 70 times for a sender whose worker stalled for 8.5 s, gave up, and then received a message from another sender. The run succeeded with that result.
- **Cause:** One flag recorded the polls during a hold, and any message cleared it. Frequent messages of another sender also kept it from being set.
- **Fix:** `UnconfirmedPolls` records each sender that was held for over 1 s before an empty poll. Only a message of that sender, or the end of its channel, clears the entry.
- **Tests:** `UnreachableSenderTest#pollStaysUnconfirmedUntilTheHeldSenderHasDelivered`, `UpstreamRerunTest#pollerThatGivesUpOnOneSenderRunsAgainDespiteAMessageOfAnother`.
  The simulator took the flag from the product. It now derives from the task's calls and the network whether an attempt may run again, and whether it must.
- **Cost:** A poller runs again if it ends while a sender that was held is still idle.
- **Not covered:** [A hold by the leader of a sender that has a worker](coordinator-restart-reruns-poller.md), and [poller-gives-up-and-later-receives](poller-gives-up-and-later-receives.md)
