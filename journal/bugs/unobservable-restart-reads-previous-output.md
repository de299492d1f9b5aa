# A new command with unobservable reads used the previous build's output

**Found by** a model, by reading the fix of [restart-command-links-previous-library](restart-command-links-previous-library.md).

**Cause.** Only a result with observations was compared with the outputs of independent tasks.

**Fix.** One without is ordered after every independent task that has changed a file, or does so later, and runs again. The plan
turns this on, so an older run's records replay unchanged.

**Test.** `NinjaRestartIT.unobservableNewCommandFollowsTheProducerOfAnOutputThatItDoesNotName`.

**Cost.** Such a task, as a compile through sccache, can run many times while the rest of the build goes on.
