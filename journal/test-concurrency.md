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
and a short stop in `DisturbanceTest.shortStopsAddUpOnlyForKernelTimers` lasted 2.8 s. The third is unexplained:
`FreezerTest.reportsAndStopsProcessThatWasContinuedExternally`, as `nobody`, got no report of the SIGCONT within 60 s.
