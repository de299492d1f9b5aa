# A sleep beside a pipeline was taken for a lone one

**Found by** a model tester. `pipeline & sleep 30; kill` saved a truncated count after a pause of 31 s.

**Cause.** Every thread in a pipe call counted as idle.

**Fix.** Only a read, or a wait of a process that has a child, is idle. Writes, futex waits and socket calls count as work.

**Test.** `DisturbanceTest#sleepBesideABlockedPipelineIsATimeout`.

**Cost.** A sleep beside a thread that waits on a futex now reruns its task if it expires.
