# moved-links-exhaust-worker-heap

**Found by** a model tester, once, while random CTest suites and a build with 20,000 source files shared a cluster.

**How it showed.** Both workers exited with `OutOfMemoryError` (1 GiB heap), one after the other. One of the suites, which has symbolic links and failing `ln`
and `mv` commands, reproduces the growth on a fresh cluster: after 20 seconds a worker held 1.7 million entries of `CreatedPaths`. One Ninja edge suffices:
`for n in 1 2 3 4; do mv -T d d/$n; done; touch out`, where `d` contains a symbolic link. With 73938d50 that build had not ended after 70 seconds, so it is no regression.

**Cause.** The worker does not know which calls of a task succeeded, so `CreatedPaths` applies every rename and hard link, in up to 16 passes. A move of a directory
into itself copies each of its links to a new path in it, so `n` such moves multiply the links by at least `n + 1` in each pass. Only the passes were limited.

**Fix.** The estimated size of `CreatedPaths` is limited to 64 MiB. Beyond that the task's reads are unknown, as they already were after 16 passes.
Ignoring moves of a directory into itself would not suffice, since moves between two directories multiply links too.

**Tests.** `RootObservationTest.reportsUnknownReadsIfMovesMultiplyLinks` exhausts a 700 MB heap without the fix. `observesReadAfterMoveOfManyLinks` checks that a move of
20,000 links is still observed. On a cluster, the edge above now succeeds in 2 seconds, and the suite passes.

**Cost.** A task that creates or moves nearly 200,000 links and directories has no observations, so its result is not reused.

**Wrong guesses.** The large source directory, the layer cache and the layer fingerprints were suspected. The growth needs none of that load. The coordinator's log
showed one earlier run that never ended, and the tester's first timeout identified its suite.
