# Verifying a blob without hashing it again

## Problem

In a `perf` profile of the nightly's load, SHA-256 took 2.2 of the workers' 7 CPU s per GB of output, the largest single item. One pass costs 0.62 to 0.7 s per GB with the
CPU's SHA instructions. Counted from the code, a byte of the full nightly's output gets about five: the producer, the replica, 0.3 to 0.5 for fetches, up to 1 for links between
the workers of a machine, 1.3 for the copies of inputs, and the scrubber.

CRCs had replaced the later passes once, and [were removed](bugs/early-replica-keeps-old-stripe.md), because anyone can construct a change that keeps them.

## Options

Rates are from `openssl speed` with OpenSSL 3.0 on one core of an AMD EPYC.

| Option | s per GB | Outcome |
| --- | --- | --- |
| SHA-256 | 0.62 | Kept for the first pass, and wherever no MAC is known. It names the blob in every stored format. |
| CRCs; XXH3 | Not measured again | Rejected. Neither bounds the probability that a chosen change goes unnoticed. |
| No verification of a link between two stores, since each later read verifies | 0 | Rejected. The requester would link to the same corrupt file again after each failed read. |
| GMAC | 0.14 | Rejected. It is slower, and the JDK buffers all associated data of GCM in memory. |
| Poly1305 with a random key for each blob | 0.085, from the rates of ChaCha20 with and without it | Chosen, as the associated data of OpenSSL's ChaCha20-Poly1305. |
| The JDK's Poly1305 where OpenSSL lacks it | 3.4 under C1, 0.62 under C2 | Built and removed. Such a worker uses SHA-256 only. |

Poly1305 is an almost universal hash: a change that does not depend on the key keeps the tag with a probability of at most 8 * ceil(length / 16) / 2^106. A key
is never stored or logged, and travels only between nodes, over TLS. A coordinator gets it with a download and ignores it. No task, disk or client can learn it.

## What it trusts

A replica now vouches that it has the bytes which the producer hashed, and no longer that the producer's SHA-256 of them was right. A compromised worker can therefore put any content under any digest on a peer,
until the scrubber or a download hashes it. Such a worker could already forge the outputs of any task that it ran. The leader refuses offers from clients, so an upload is still hashed by every worker.

A model tester found three faults in the first version, which used the MAC for everything once it was known:

| Fault | Fix |
| --- | --- |
| The MAC was computed before the SHA-256, so a bit flip in the buffer between them gave a wrong digest that both holders accepted. | The SHA-256 comes first. |
| A wrong digest never healed, because a holder answered a download's report by checking the MAC. | Reports, queries, repair and the scrubber use SHA-256. |
| A MAC that was damaged in memory deleted an intact copy. | After a mismatch SHA-256 decides. An intact copy gets a new MAC, and only that read fails. |

## Gain

`benchmarks/run nightly --scale 0.002 --size-scale 0.55 --time-scale 0.2` (3.3 GB) after a warm-up run, on eight workers with four machine IDs and eight cores of
a shared VM, over loopback, without start-up caches. The builds alternated.

| Workers' CPU s per GB of output | Total | In user space |
| --- | --- | --- |
| SHA-256 | 11.3, 7.2, 6.9 | 5.6, 4.9, 4.8 |
| With the MAC | 5.5, 6.7, 5.6 | 3.4, 3.6, 3.5 |

The other cores had a load average of 100 to 150. The totals vary with the cost of pages that the VM touches for the first time, so the gain is the 1.4 s in user space.
These runs precede the three fixes, which concern the scrubber, queries and damage. None of those occurs in them.

## What remains per GB of output

From a `perf` profile of the same local load with the MAC, in which 1.35 GB crossed loopback per GB of output. The limit uses the rates of a quiet core and the fewest passes that the promises
allow: one transfer, one replica and 1.3 copies of inputs.

| CPU s per GB of output | Measured | Limit |
| --- | --- | --- |
| SHA-256 and the MAC | 0.9 | 0.9: one hash at 0.62, and 3.3 MACs |
| Writing, writing back and deleting pages | 0.8 | 0.7: 2.3 files at 0.3 |
| Reading pages | 0.3 | 0.2: 3.3 reads at 0.06 |
| TLS and loopback TCP, both ends | 0.9 | 0.7: the same for one transfer |
| Java code under C1, its copies, compilation and wake-ups | 2.4 | |
| Total | 5.3 | 2.5 |

Each of these workers saved only 0.4 GB, so the fifth row includes much warm-up. The network thread's Java code, mostly Netty's for each TLS record, is 0.6 of it.
