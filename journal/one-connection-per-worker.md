# One connection per worker

A worker had two connections to the leader: one for its session, and one for its calls, such as those for task specifications.
With a limit of 20,000 descriptors a replica admitted 7,917 workers, and 10,000 are required. The second connection also cost a
handshake per worker after each failover, which a random delay of 1.5 to 6 s spread out.

It existed for a reason: a specification or a layer can have megabytes, and a freeze directive must not wait behind one.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| Close idle call connections early | In a busy farm none is idle, so most tasks would pay for a handshake. |
| Small replies in the session, large ones on a connection of their own | Two paths. When a build starts, every worker wants the same large layer, and so a descriptor. |
| RPC frames in the session, with a priority queue before the socket | What the kernel has taken cannot be overtaken. `TCP_NOTSENT_LOWAT` bounds the unsent bytes, but not those in flight or in the peer's receive buffer. |
| A tunnel with its own acknowledgements | Chosen. Its window bounds the bytes ahead of a directive wherever they are. |

Three further decisions follow from arithmetic, not from measurements:

- A window per connection is not enough. 5,000 windows of 64 KiB are 330 MB, which take a quarter of a second at 10 Gbit/s, and they have
  the priority of control packets. So the tunnels of an event loop share 1 MiB. Sixteen unresponsive workers would hold all of that, so a charge expires after 20 ms.
- A fixed window of 64 KiB gives 1.3 MB/s at a round trip of 50 ms, and a reply of 13 MB would never arrive within a call's timeout.
  So the window grows with the minimum round trip, as long as no queue forms.
- The RPC streams of a connection share a lock with their virtual threads. The tunnel's events therefore run on a data event loop,
  because a worker's control thread must not wait for a preempted thread.

## Measurements

Both ends in one JVM, on loopback, at nice 19 on eight shared cores of a machine with a load of 70. The two paths alternate.

| | Separate connection | Tunnel |
| --- | --- | --- |
| Call of 1 kB each way, p50 of 3,000, µs | 108, 101, 87, 81, 111 | 119, 123, 121, 158, 155 |
| Replies of 8 MiB to one worker, MB/s | 239, 358, 532, 410, 478 | 190, 216, 229, 198, 280 |
| A control frame meanwhile, p50, µs | 105, 112, 126, 143, 64 | 161, 150, 127, 136, 129 |
| The same, p99, ms | 2.6, 7.3, 3.2, 3.0, 2.7 | 4.5, 2.4, 3.5, 3.4, 5.3 |

The tunnel costs a small call about 40 µs, and a large reply half of its rate. The load dominates the p99.

`TunneledCallsTest` with 5,000 transports, run once: all connected and completed a call in 10.4 s, and in 9.0 s after a restart of the replica, which then held
5,000 sockets. The handshakes of all 5,000 clients shared one thread, so these are upper bounds for the replica. A further call from each took 0.4 s in all.

### With real replicas

**Simulated** workers, with three replicas on the same eight cores of a shared machine. 10,000 workers joined, and each follower held 10,131 descriptors. The leader held 14,586, with its own calls.
After the leader was killed, a run of 30,000 tasks was frozen in 13 s, at a load of 270.

The freeze of 15,000 tasks on 1,000 workers, as p50 / maximum in ms, while other runs fetch specifications. The rows are in order of time, and the load is the machine's at the end.

| | Load | Idle | Small specifications | Specifications of 100 kB |
| --- | --- | --- | --- | --- |
| Tunnel | 120 | 63 / 95 | 177 / 681 | 117 / 232 |
| Separate connection | 127 | 75 / 109 | 192 / 467 | 127 / 400 |
| Separate connection | 292 | 69 / 107 | 193 / 808 | 160 / 555 |
| Tunnel, and the shares of users | 214 | 106 / 1,292 | 283 / 1,368 | 232 / 976 |
| The same | 560 | 125 / 943 | 709 / 1,422 | 499 / 1,127 |
| Separate connection | 152 | 68 / 136 | 152 / 445 | 138 / 578 |

The two bad rows are bad even while no call is made, and their processes got about half as much CPU time per second, which suggests other work on those cores. A machine with 32 idle cores confirmed that. These are
three alternating runs of `benchmarks/run coordinator --pauses 100 --builds 3 --cycles 0` with 2,000 simulated workers, in ms. The tunnel's side also has the shares of users.

| | Separate connection | Tunnel |
| --- | --- | --- |
| Freeze of 30,000 tasks, p50 | 42, 38, 37 | 38, 40, 39 |
| The same, p99 | 88, 71, 82 | 85, 73, 71 |
| Another run's slowest command while 30,000 specifications are fetched | 172, 156, 130 | 112, 143, 121 |
| Its p99 during builds | 78, 91, 85 | 95, 81, 97 |

## What stands between 15,770 and 18,000

Of 20,000 descriptors, 512 are reserved, 2,436 are for HTTP clients, 1,218 for the replica's own calls and 64 for those of other replicas.
18,000 workers would leave 1,424 for HTTP and its own calls together. One `backtrace` of a large run makes 1,024 calls at once, and the pool
closes only idle connections, so a smaller share would let it take Raft's descriptors. First the leader's small calls to workers must use the tunnel too, or
wait for a free descriptor, and HTTP clients and workers must borrow from each other.
