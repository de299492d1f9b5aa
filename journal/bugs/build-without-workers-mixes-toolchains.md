# A build that no worker answered for could mix toolchains

- **Found** while reading the code for repeated-ninja-command-is-refused.
- **How it showed:** Workers that came after the submission built the outputs with two versions of one program.
- **Cause:** Without an answer, the plan required no toolchain.
- **Fix:** It requires the client's. Cost: if no worker has that one, the build fails once and says to build again.
- **Test:** `ToolchainIT#buildThatNoWorkerCanTakeYetRequiresTheVersionOfTheClient`
