# A killed writer counted as a possible tracer of itself

- **Found by** CI, in which `DisturbanceTest#callThatIsRestartedOrCompletedStillWaitsAfterTheThaw` failed under load.
- **How it showed:** An attempt was disturbed because its writer "was traced until the end of its write", although it had no debugger.
- **Cause:** The search of the scripts exempts the writer's own program, which it reads from procfs. If the writer was killed during its completion, and its shell still existed, the last search found no executable to exempt.
- **Fix:** Only a search during which the writer is alive counts. The one at the start of the completion always is.
- **Test:** `InterruptedCallTest#killedWriterDoesNotCountAsAPossibleTracer`
