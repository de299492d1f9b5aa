# A build that was submitted while the workers restarted required the client's compiler

- **Found by** a model tester, in the fix of build-without-workers-mixes-toolchains.
- **How it showed:** The build failed, since the client's compiler differed from that of all workers.
- **Cause:** A survey that nobody had answered was taken for a cluster without a matching worker.
- **Fix:** The leader repeats it for 30 s while such a worker is registered, and then refuses.
- **Test:** `ToolchainIT#buildThatIsSubmittedWhileTheWorkersRestartUsesTheirVersion`
