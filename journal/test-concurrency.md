# Concurrency of the tests

`.ci/run` took 18 minutes on 32 cores. The multi-process tests waited 6:17 for the worker module, of which `UnprivilegedUserTest` took 245 s
to repeat eight classes in one JVM. The lint of the other languages took about another minute, and now runs beside Maven.

Each row is one run of the module's 527 tests on eight shared cores, without Error Prone.

| JVMs as root, and as `nobody` | Other load | Result |
| --- | --- | --- |
| 8 and 8 | A cluster of ten nodes; load average 94 | Three failures in about 150 s |
| 4 and 4 | No cluster of this experiment | Passed in 103 s |

32 cores now get the second setting, and fewer than 16 run one test at a time. The guess that these tests mostly wait was wrong: they use
six minutes of CPU time.

Two of the three failures were delays: `BackgroundProcessTest.waitsForWritersAndStopsThem` reached the notice about background processes,
and a short stop in `DisturbanceTest.shortStopsAddUpOnlyForKernelTimers` lasted 2.8 s. The third was in the test:
`FreezerTest.reportsAndStopsProcessThatWasContinuedExternally`, as `nobody`, got no report of the SIGCONT within 60 s. That is what happens if
the shell was stopped inside `vfork`, as `FreezerTest.continueSignalLetsNoParentExecuteThatWaitsInVfork` shows: nothing executes, so there is nothing to report.

## Three builds at once

`.ci/run` then took 1,057 s on a new machine with 32 cores, and 1,219 s on the development machine. There, 473 s passed before the integration module
began, because Maven starts a module only after the lint and the tests of its dependencies. That module took 654 s, about 90 of them for the start-up
caches, and the browser tests 81 s.

| Option | Evidence | Outcome |
| --- | --- | --- |
| `maven-turbo-builder`, which starts a module when its dependencies' jars exist | Maven could not resolve it here | Not tried |
| Lint, unit tests and multi-process tests as three `mvn verify` in separate trees | Without the lint, all jars and test classes take 48 s and 70 CPU seconds on four cores | Chosen from 16 cores on. Smaller machines have no idle cores. |
| More than one class per four cores | `BreakpointIT`, `NinjaOptionsIT` and `TaskFilesIT` use 2.0, 2.4 and 3.4 cores on average | Rejected. The guess that they mostly wait was wrong again. |
| Long classes first | 4,500 s of classes took 590 s on eight threads, 28 s more than an even split | Chosen |
| The browser tests as one of those classes | 81 s become about 10 | Chosen |
| Four JVMs for the simulator's tests | They took 251 s in one, and the longest class 90 s | Chosen, or they would end last |

The cost is two more compilations. The first complete run failed two tests, for two mistakes in this schedule:

- Failsafe ignores `-DskipTests`, so the lint part ran every multi-process test again. Under that load, a task's timeout of 10 s passed before its test's `pause`.
- The worker's tests overlapped the multi-process tests, and short stops in `DisturbanceTest` lasted up to 3.6 s. They now precede them.

The next run passed in 886 s on the development machine, beside two other builds.

## Two cores

Every test class ran once on two cores of a loaded machine, the multi-process classes spread over three such pairs. Three failed.
`RandomFaultsIT` and `F2RacingClientsIT` met [a wrong rule of the checker](promise-check.md#stops-before-the-first-heartbeat).

One browser test never saw a restored task's explanation, and its run then kept a slot that four later tests needed. The test clicked the task
directly after Resume, which moves the table. That the click was lost is a guess, since the cluster had been deleted. The test now waits for the
resume, and checks which task is selected.

## Short stops in `DisturbanceTest`

The class had failed as `nobody`, who cannot raise priorities, at a load average of 200. That report was not kept. With two copies of the class and 30 busy
loops on one core, two methods failed in each copy: stops that were meant to last 0.3 s at most took up to 3.7 s, and the detector rightly found the clock readers.
The first command's stop included the stops of all others, and a `kill` process for each.

Each command now has its own thread, and the signal needs no process. Under the same load, stops still lasted up to 2.3 s. So the test also measures
each one, and accepts a clock reader's verdict of over 2 s for a command whose short stop has really taken over 1 s.
