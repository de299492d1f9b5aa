# An interrupted Java `send` threw and still took effect

- **Found by:** a model tester, as a lead.
- **How it showed:** A sender that repeated each interrupted `send` delivered 1,116 messages instead of 1,000.
- **Cause:** An interrupt closes a blocking socket. The call threw while the worker could still read its request, also after a later call.
- **Fix:** Every call waits as `receive` does: on a helper thread, and an interrupt only shuts down the output. The worker then either replies or closes.
- **Test:** `ChannelServiceTest#interruptedSendTakesEffectOnlyIfItReturns`
- **Cost:** A call whose reply is not polled in a burst passes through the helper thread. That was not measured.
