# `frozen` after a partition ends

## Problem

At 2,000 workers, one of five trials needed 1,888 ms, against a required 1,000.

The reproduction has the same density: 30 workers and 450 `all-live` tasks on six one-core VMs, and three two-core coordinators. A plain
freeze takes 75 to 81 ms there. Three worker machines are cut off, and the run is paused 150 ms later. The client runs on the leader's
machine and pings the three every 10 ms. Times are milliseconds from the first reply of the last one until the client holds `frozen`.

## Results

Every trial is listed. Each row ran on a new cluster, once, and the rows did not alternate. The last two also contain unrelated changes
to the worker.

| Partition, s | 1.3 | 2.0 to 2.8 | 5 and 8 | 12 to 19 |
| --- | --- | --- | --- | --- |
| Before | 122 | 312, 840, 553 | 547, 1,029 | 1,432, 1,709, 1,673 |
| A alone | | | | 568, 910, 1,049 |
| B alone | | | | 1,113, 963, 1,117 |
| A, B, and C with its first bug | | 333, 811 | 797 | 1,249, 417 |
| A, B and D | | 800, 846 | 831 | 265, 197, 239 |
| A to E | | 357, 212, 272, 386 | 515, 540, 199 | 250, 221 |

| Change | Finding |
| --- | --- |
| A. Outbound control handshakes run on the control thread. | They shared one executor, at normal priority, with the handshakes of all data connections. |
| B. Data connections back off to 1.6 s while the peer is unreachable. | Each opened seven sockets per second, so all of them connected in the same 200 ms. |
| C. A retransmitting connection is replaced when a new socket overtakes a lost one. | The leader's retransmissions are 0.8 s apart after 2.1 s, and the worker's own timeout may take 3.5 s. |
| D. Followers, relays and channels delay their handshakes. | Five workers needed 480 ms for their 20 control handshakes, of which a freeze needs five. |
| E. The garbage collector's thread runs at nice -10. | Safepoint logs showed full collections of 640 to 790 ms on saturated cores. Their trigger was removed at the same time, so this gain is not isolated. |

## Wrong guesses and bugs

- SYN backoff and the reconnection interval were suspected first. Overlapping attempts already covered both, and the time was CPU time.
- C keeps the connection if its first socket connects, since the network was then only slow. But the kernel repeats a lost SYN after
  one second, and that success looked the same. This was inferred from the timing of one trial. The first socket now times out after 900 ms.
- C checked at each send on the persistent connection, and the worker then began to send on the open connection directly. That disabled
  it in the fifth row. The check is now in the open connection, and the test sends there.
- Certificate verification looked like the cost of a handshake. With a worker's compiler options, both ends together take 45 ms of CPU
  time for each of the first 30 handshakes, and 5 ms after 120. The certificate's signature was 7% of the samples, so no cache was built.

## Options not built

- A shorter `TCP_USER_TIMEOUT` would replace C, but one lost keepalive probe or a second of delay would close 2,000 connections.
- Never closing the connection avoids the handshake, but the kernel's lowest cap on retransmission backoff is one second.

## What remains

Two of nine trials miss the goal of 500 ms, after partitions of 5 and 8 s. In both, confirming the stop took about 250 ms, probably
because the surviving data connections deliver their backlog on the same core. If the leader changes during the partition, D adds 300 ms.

## A queue that could not be read right after a partition

`F1PartialFreezeIT` failed once: 0.2 s after the heal the run was frozen, but all three of its long queues had a page that was marked as incomplete.
The logs showed a heal 9.6 s into the partition, and data connections that timed out 0.4 s after it, at their `TCP_USER_TIMEOUT` of 10 s. The scenario usually heals later than
that, when the leader has already dropped its pooled connections to the isolated workers. Healing after 9.5, 9.7 and 9.9 s reproduced it in two of three runs: reads from two of the three workers failed with
`Connection reset by peer`, because the worker's end had timed out and the leader's had not. The read of parts retried such a failure, and the read of messages did not.

- **A worker's new control connection retires the replica's pooled connection to it.** A partition that can break a pooled connection has broken the control connection before, whose timeout is 2.1 s. This covers every call, also those
  that must not be repeated, such as starting gdb. Open streams stay on the old connection. Afterwards the same three runs had no failed read, so none needed a retry.
- **The reads of parts and of messages share one retry rule**, for a connection that breaks for another reason, or an acknowledgement that arrives through a relay first.

Rejected: retiring a connection while the kernel retransmits on it. That misses an idle connection whose other end is gone, and a `connect` that is backing off.
