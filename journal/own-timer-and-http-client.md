# Keeping `Timeouts` and `HttpsConnection`

Both replace something that the JDK has, and neither had been measured by itself. The guess was that `Timeouts` gains nothing.
All figures are from a shared 32-core machine, with C1 only, the serial collector and no ahead-of-time cache, in alternating runs.

## Timer

One operation every 100 µs sets a 5 s timeout and completes before it. The figures are the process's CPU time per operation in µs,
over 10,000 operations, and include the loop's own sleep.

| Operation | `Timeouts` | JDK |
| --- | --- | --- |
| A virtual thread waits for a condition, as in an RPC; `Condition.awaitNanos` | 76, 68, 82 | 109, 97, 104 |
| A future gets a timeout, as in a Raft request; `CompletableFuture.orTimeout` | 36, 33, 35 | 65, 67, 62 |

`Timeouts` stays, because it saves about 30 µs on each wait of each RPC. Its effect on a whole build is still not isolated.
Netty's `HashedWheelTimer` was not measured: it wakes at every tick, also on an idle worker.

## HTTP client

`GET /v1/runs` of a local coordinator from a new JVM, over TLS 1.3 with X25519. The first request includes creating the client and connecting.

| | `HttpsConnection` | `java.net.http` |
| --- | --- | --- |
| First request, ms | 299, 239, 250, 257 | 392, 314, 356, 343 |
| Median of the next 300, ms | 1.88, 0.92, 0.80, 0.79 | 2.29, 1.41, 1.59, 2.23 |

`HttpsConnection` stays. An ahead-of-time cache may narrow the first gap, but `exec` also needs a duplex HTTP/1.1 request. Parsing and
chunking are already those of Apache HttpCore. Apache HttpClient and OkHttp were not measured.
