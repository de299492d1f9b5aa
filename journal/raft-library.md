# The Raft library

A pause costs two commits, and a pause during which the leader dies costs an election too. Earlier trials on a different VM, with three
replicas and fsync, chose SOFAJRaft: 2.2 ms per commit against 3.6 ms for Ratis, 61,000 pipelined commits per second against 2,900
(Ratis) and 49,000 (MicroRaft), and 358 ms from a leader's death to the next commit against 540 and 1,887 ms. This entry is about
what had to change around it.

Method for the figures below: one JVM per replica running `RaftReplica` with a state machine that only counts, TLS on loopback,
entries of 200 bytes. Latency is 2,000 sequential commits after 2,000 for warm-up. Failover is the time from the signal to the new
leader's first applied entry, on the shared monotonic clock. The 32-core VM ran other builds throughout, so load averages are given.

## Parts that were replaced

| Part | Reason, from its source |
| --- | --- |
| Bolt transport | A second listener with Hessian deserialization. Requests now use the cluster's mutual TLS. |
| RocksDB log | A 61 MB native library, and the start-up guard needs the last log position before a Raft node exists. It was not timed against the segment files that replace it. |
| Timer wheels | Each wakes up every millisecond. |
| Heartbeat scheduler | A delay is the difference of two wall-clock readings, so a backward jump between them stops heartbeats. Implausible delays are now zero. |

Protobuf 4 warns that SOFAJRaft's old generated code allows slow parsing of crafted input. Only a peer with a coordinator's
certificate reaches that parser, so `RaftReplica` sets the property that accepts this.

## Wrong guess: preallocating the log

I wrote 1 MiB of zeros ahead of the records, expecting cheaper syncs. Commit p50 / p99 in ms, three replicas, run alternately:

| Conditions | Preallocated | Plain append |
| --- | --- | --- |
| Load 82 to 153 | 1.41 / 6.0, 1.48 / 7.3, 1.67 / 8.7 | 1.35 / 5.1, 1.45 / 4.9, 1.72 / 7.6 |
| Load 22 to 27, another process syncing 100 MB files for the first 100 s | 1.35 / 4.4, 1.26 / 5.0, 1.62 / 7.0 | 1.41 / 6.7, 1.30 / 5.1, 1.78 / 4.0 |

There is no gain beyond the noise, so it was removed. This ext4 has no journal. Try again on one that has.
With preallocation, one run each of one and five replicas gave 0.65 / 5.3 and 1.48 / 2.9.

## Failover

A 150 ms election timeout is fast, but shorter than stalls on a loaded machine. The timeout is 400 ms instead, and closed connections
start an election early. A leader waits 1.5 s for a quorum before it steps down, which is safe because no read uses its lease.
Three replicas and eight busy loops pinned to two cores had no election in 120 s. The leader had 32 threads.

| Signal | Replicas | Load | Trials | Median | Maximum |
| --- | --- | --- | --- | --- | --- |
| SIGKILL | 3 | 97 to 132 | 20 | 221 ms | 355 ms |
| SIGKILL | 5 | 97 to 132 | 20 | 203 ms | 499 ms |
| SIGSTOP | 3 | 97 to 132 | 20 | 614 ms | 1,083 ms |
| SIGKILL | 5 | 98 | 20 | 493 ms | 1,254 ms |
| SIGSTOP | 3 | 98 | 20 | 693 ms | 994 ms |
| SIGKILL, final code | 3 | 82 to 86 | 30 | 406 ms | 540 ms |
| SIGKILL, final code | 5 | 82 to 86 | 30 | 379 ms | 790 ms |
| SIGSTOP, final code | 3 | 82 to 86 | 60 | 618 ms | 1,159 ms |

SIGSTOP closes no connection, so it shows the timeout alone. In eight traced kills of about 250 ms (load 58), the kernel took 45 to 60 ms
to close the sockets, the decision to campaign usually 20 ms, and the election and first commit 160 ms. The followers were JVMs a few
seconds old that had never run that code. I did not separate that from the three synced writes of the vote file.

One more series of SIGKILLs with three replicas ended with no leader for 20 s. The driver then killed at fixed intervals, and probably
hit the leader before the last victim had passed its start-up guard, which waits by design. It kept no logs. With a driver that waits for
the guard, 60 kills did not repeat it.

The first five series had five elections that no signal explained. That was my bug: to step down I sent the own node a TimeoutNow of the next term,
and a deposed leader that was already in that term campaigned. It now sends a vote request that cannot be granted. The 120 failovers after that had none.

## Gaps in the library

| Gap | Answer |
| --- | --- |
| An empty or restored disk votes at once. `StartupGuardTest` loses 100 committed entries that way with the guard overridden. | The start-up guard. |
| Proposals are dropped while a queue is full or a transfer is pending, and later ones are accepted. | The term ends instead. |
| A follower's read index succeeds, by forwarding. | That request is not carried. |
| The read index ignores the old half of a joint configuration. | During a membership change a read commits an empty entry. |
| Pull request 1279: responses stall after a reconnect. | The faulty class is not used. Responses are matched by call ID. |
| Pull request 1281: stepping down at a vote timeout can leak the node's lock. | A candidate retries instead. The cost is one extra election when an isolated candidate returns. |
| Pull request 1283: an idle leader misses a new member's catch-up. | The leader appends empty entries during the change. |

`UpstreamLivenessTest` sets up the last three situations and checks these answers. It does not reproduce the upstream races themselves.
