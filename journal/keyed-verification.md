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
| Poly1305 with a random key for each blob | 0.085, from the rates of ChaCha20 with and without it | Chosen. Both OpenSSL and the JDK stream it as the associated data of ChaCha20-Poly1305. |

Poly1305 is an almost universal hash: a change that does not depend on the key keeps the tag with a probability of at most 8 * ceil(length / 16) / 2^106. A key
is never stored or logged, and travels only between workers, over TLS. No task, disk or client can learn it.

## What it trusts

A replica now vouches that it has the bytes which the producer hashed, and no longer that the producer's SHA-256 of them was right. A worker that lies, or whose CPU
miscomputes one digest, is noticed only by a download or after a restart of a holder. A worker could always report any output for its own tasks. The leader refuses offers
from clients, so an upload is still hashed by every worker.

A MAC that is damaged in memory costs that worker's copy. The other holder has verified its own MAC against the content.

## Gain

`benchmarks/run nightly --scale 0.002 --size-scale 0.55 --time-scale 0.2` (3.3 GB) after a warm-up run, on eight workers with four machine IDs and eight cores of
a shared VM, over loopback, without start-up caches. The builds alternated.

| Workers' CPU s per GB of output | Total | In user space |
| --- | --- | --- |
FIGURES
