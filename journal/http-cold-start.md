# Cold code in the first pause and in a one-shot command

All figures are from a shared 32-core VM under other load, so they only compare the options.

## The first pause on a replica

The client's time for a pause minus the leader's own `freeze_timing` was about 11 ms on a warm replica and 111 ms for the first
pause. `PauseWarmUp` now parses a pause and builds its reply 200 times at start-up, on made-up values. Fresh clusters,
alternating, at a load average of 70 to 140:

| Time outside the protocol, first pause | Three runs, ms |
| --- | --- |
| Without the warm-up | 107, 106, 136 |
| With it | 47, 89, 32 |

The protocol's own part was 58 to 125 ms in a first pause and about 25 ms later, and this warm-up does not touch it. Running a
scratch coordinator would, but it would also log epochs of a run that does not exist.

## `freezeframe status`

The guess was that an AOT cache would remove the client's start-up cost. It removes class loading but not static initializers
or interpretation. CPU time of the main thread with the cache, three runs:

| Step | ms |
| --- | --- |
| Create Jackson's mapper and read `client.json` | 92 to 104 |
| Create the TLS context | 83 to 84 |
| First handshake and request | 216 to 233 |
| Redirect, second handshake and request | 20 to 37 |
| Parse the status | 90 to 95 |

The second handshake is cheap, so caching the leader's address on disk would gain little. The expensive steps do not depend on
each other, so `ClientPreloader` runs their initialization on four threads while picocli parses the command line. Whole
process, 12 alternating runs each, at a load average of 24 to 50:

| | Minimum, ms | Median | Maximum |
| --- | --- | --- | --- |
| In sequence | 862 | 1,202 | 1,369 |
| With the preloader | 602 | 703 | 841 |

The preloader saves no CPU time, so it needs spare cores. The goal of 250 ms was not reached on this machine.
