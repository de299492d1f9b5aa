# Transport

All figures are from one shared 32-core VM with other builds running.

## Recovery after a partition

`frozen` must follow within 500 ms once cut-off workers are reachable again, but TCP doubles its retransmission timeout
from 200 ms, and repeats a SYN only after 1 s.

Method: two network namespaces joined by a bridge. The bridge port is removed, the accepting side sends one frame, and the
port is restored. The table has the milliseconds from then until the frame's echo arrives, one trial each.

| Partition, s | 0.3 | 0.7 | 1.1 | 1.5 | 1.8 | 2.0 | 2.2 | 2.4 | 2.6 | 2.8 | 3.0 | 3.5 | 6 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Linear timeouts, user timeout, overlapping SYNs | 117 | 127 | 670 | 657 | 970 | 696 | 484 | 747 | 305 | 696 | 524 | 40 | 102 | 37 |
| The same with Reno | 109 | 127 | 145 | 163 | 290 | 97 | 717 | 528 | 314 | 189 | 47 | 50 | 190 | 28 |

The wrong guess was that `TCP_THIN_LINEAR_TIMEOUTS` is enough. Under BBR, this machine's default, the first row still shows
exponential backoff. Selecting Reno, which every user may do, made the option effective. The likely reason, not checked
against the kernel's source: a connection in its initial slow start does not count as thin, and under BBR a loss does not end it.

Partitions of 2.2 to 2.6 s still miss the aim of 300 ms: the linear retransmissions are used up and the user timeout has
not fired. A user timeout of 2 s or less would narrow that gap, but a single lost keepalive probe would then close an idle
connection. Application heartbeats every 100 ms would close it at the cost of 20,000 frames per second on the leader.
Neither was built. [A later entry](partition-recovery.md) closes the gap in another way.

## One port, two traffic classes

Selecting the class inside TLS would put every handshake on one set of event loops. One plaintext byte before TLS selects it first.

## RPC

A connection per concurrent call would need no flow control of its own, but 2,000 workers that each start 15 tasks would
open 30,000 connections to the leader. Streams are therefore multiplexed. Between two transports in one JVM on loopback,
one stream of 4 GiB ran at 608, 824 and 802 MB/s, and a sequential call took 335 to 435 microseconds.

## Joining

The first design was a short secret plus the authority's fingerprint. It needs a listener that accepts clients without a
certificate, and a custom trust manager. A token that is itself a certificate with a restricted role needs neither. It is
over 1,000 characters long, so it is passed as a file.
