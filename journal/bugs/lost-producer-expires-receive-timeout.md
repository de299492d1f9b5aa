# A receiver gave up before the dead worker of its sender's producer was fenced

- **Found by** a model tester.
- **How it showed:** The run succeeded with the result of that receiver.
- **Cause:** A supersession included only the live receivers with an expired wait.
- **Fix:** It includes the finished ones too. One that fails the run before the fence is part of `lost-sender-expires-receive-timeout`.
- **Test:** `UpstreamRerunTest#receiverThatHasGivenUpBeforeAProducersWorkerIsFencedRunsAgain`
