# The data path at full size

A rehearsal of nightly on 20 one-core VMs spent about 35 ms of CPU per MB produced, and fetches were
abandoned and retried for 50 s. Unless stated, the figures below come from one 32-core VM with a load
average of 80 to 100, over loopback.

## CPU per byte

`benchmarks/run nightly --scale 0.004 --size-scale 0.25 --time-scale 0.02` (3 GB) on four workers,
after a warm-up run. CPU time of the worker processes in ms per MB produced, from `/proc`. Each row
adds one change to the row above. The four builds were alternated three times.

| Change | User | System |
| --- | --- | --- |
| Before | 8.5, 8.6, 9.2 | 7.2, 4.6, 5.7 |
| Link inputs below an overlay; do not hash a fetched blob again | 8.5, 9.3, 8.0 | 3.8, 4.1, 4.7 |
| Frames of 256 KiB, a 2 MiB window, one copy fewer on send, recycled arrays on receive | 6.9, 7.2, 6.8 | 5.2, 4.4, 3.6 |
| Start writeback every 16 MiB; drop a replica's pages | 6.4, 7.4, 6.5 | 3.6, 5.0, 3.3 |

- Linking was expected to save user time too, and did not measurably. With four workers most inputs
  are already local, and those are still hashed once.
- The frame changes cut the context switches of the data threads from 50 to 56 per MB to 29 to 36, and
  garbage collection from about 0.6 ms per MB to 0.05 or less.
- The gain of the last row is within the noise of this machine, which has memory to spare. It stays
  because it bounds the final sync and the page cache on small machines, which was not measured.
- Not tried: `O_DIRECT`, because each write would wait behind the other workers' syncs. Trusting the
  sender's digest for a replica would save one hash, but a receipt would vouch for unverified bytes.
- Read-only bind mounts instead of an overlay would break tasks that modify or move an input.
- Eight carrier threads instead of one per core keep RPCs answered while file I/O blocks some of them.
  That is reasoning, not a measurement.

## Slow peers

A ping timeout of 1 s was a wrong guess: a saturated worker, or a first packet through a tunnel, takes
longer. Each timeout sent the consumer to the other holder and added a handshake there. It is now
5 s, so abandoning a dead holder takes about 6 s instead of 1.4 s.

## Hot blobs

With only the holder's redirects, 100 MB took 52 s to reach 2,000 workers on 200 two-core VMs. Every
consumer needed a handshake with a holder, and each machine received ten copies. The leader already
hears from each consumer, so it now names the parent, and the workers of a machine share one file.
Locally, with 30 workers on 6 machine IDs, the last consumer started after 1.9 s instead of 4.5 s. That
is one run each, and includes the changes above.

## Full disks

A worker used to evict only when it wrote, so an idle worker's cache could fill a shared disk. Refusing
all tasks on a nearly full disk was rejected, because a single machine with little space would run
nothing.

The check was 480 tasks and 1.44 GB on 16 workers, two per file system, six of 700 MiB and two of
300 MiB, with one machine killed. Two workers reported low space and recovered, three fetches were
refused and retried, two tasks ran again, and the benchmark's checks passed.

## Wide links

A task with 17,000 inputs of 30 kB on eight workers started 5.7 s after its last producer, and its
worker peaked at 487 MiB. Counting a batch of several MiB as several streams gave 4.5 s, and 427 and
367 MiB in two runs. The guess that buffers held that memory was wrong: the old generation had grown
to 271 MiB, of which about a tenth survived a full collection. Frames that are not of the bulk size
are not recycled, and the collector expands the heap instead of collecting them. That is not fixed.
