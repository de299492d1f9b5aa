# A second night that resembles the first

## Problem

A nightly mostly reproduces the previous night's outputs. A worker already asked its peer which blobs that lacked, but tasks and replicas land on other workers each night,
so almost everything was sent and stored again.

## Options

| Option | Outcome |
| --- | --- |
| Choose the replica's peer by the digest | Rejected. The producer still keeps a new copy, so half of the bytes remain. Each change of the fleet moves peers, and every first save connects to an arbitrary worker. |
| Run each task where it ran before | Rejected. It would wait for one machine of thousands, and compete with the locality of inputs. |
| An index from digests to holders on the leader | Rejected. It grows with all retained files, and the leader does not know the files inside a directory. |
| Name the holders of the same task of an earlier run | Chosen. The replicated state has them already, and the hint can be wrong without harm, since each holder verifies its copies by SHA-256 before it pins them. |
| Content-defined chunks | Not built. They need this placement first, and change the store's format. A relinked binary therefore still counts as wholly new. |

The specification also lists the earlier files' digests, so a task whose files have changed asks nobody. With a directory, it has to ask.

The leader refuses a result whose holder is drained or has restarted, and the worker saves again. The hint is used only once, since that loop would otherwise never end.

## Gain

`benchmarks/overhead objects` with the 28 MB of libgit2's object files, of which a tenth differs in the second night. Eight local workers and one coordinator, three rounds for each build,
side by side. The bytes that are sent include the control traffic.

| Over the size of the objects | First night, sent | Stored | Second night, sent | Stored |
| --- | --- | --- | --- | --- |
| Before | 0.36, 0.33, 0.34 | 3.19 | 0.34, 0.34, 0.34 | 2.40, 2.44, 2.51 |
| After | 0.36, 0.34, 0.34 | 3.19 | 0.10, 0.10, 0.10 | 0.34, 0.34, 0.34 |

The workers' CPU time for the second night rose by about a tenth with these small files: 13.0, 10.5 and 8.8 s before, and 15.2, 11.5 and 9.6 s after, at a load average over 170. Each holder reads and hashes what it
has, which costs 0.7 s per GB against 3 s for each end of a transfer between machines. Large files and separate machines were not measured.

## Review

A review read the save, the applier and the collector for races with deletion, drains and failover, and ran the random fault tests. It found no wrong result. A holder reserves each blob at the query,
so the deletion of the earlier run cannot remove it before the pin. One cost remains: a producer deletes its copy of an output below 16 MiB, so a successor on its worker fetches that again.
