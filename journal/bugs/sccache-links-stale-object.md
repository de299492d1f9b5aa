# A build with sccache linked old objects

- **Found by** a model tester.
- **How it showed:** An incremental parallel CMake build with `CMAKE_C_COMPILER_LAUNCHER=sccache` succeeded, and 5 of 8 programs had older sources.
- **Cause:** Tasks share the loopback interface. The server that one edge had started compiled for the others, into its own overlay, and their links read the old objects.
- **Fix:** An unobservable edge with a depfile and no `restat` fails if it has written neither that nor an output, whatever the server is. `SCCACHE_SERVER_UDS` also gives each task its own sccache server, so that such builds work.
- **Cost:** One server start for each compile.
- **Not covered:** A shared server behind an edge without a depfile, such as a nested build with Gradle's daemon.
- **Tests:** `NinjaFilesIT#compileThatASharedServerHasTakenOverFailsUnlessItHasRestat` and `#eachTaskHasItsOwnSccacheSocket`. The tester's script passes with sccache 0.11.
