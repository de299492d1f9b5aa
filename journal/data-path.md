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

A worker samples free space to learn whether a failure was the disk's fault. Three gaps remained with a sample every 200 ms: the sample
was taken after eviction had made room, a disk with a few MiB left fills and empties between two samples, and `No space left on device` in
the log counted only if space was still low at the exit. `FullDiskIT` reproduced the last two. Trusting the log alone was rejected, because
a task that writes to `/dev/full` would run eleven times and then be reported with the wrong cause; it earns one retry instead.

### Copies of inputs

The random fault scenario failed now and then with reruns that no fault explained, all of attempts that had ended on a full disk. The first
guess was a leak in the blob store, whose small blobs had just moved into one file. Sampling the disks showed otherwise: the store and its
pin log held about 45 MiB of 256, and the attempts' directories 200 MiB. The tasks ask for 0.01 CPUs, so a worker prepared 200 at once, each with
its own copy of a program of about 1 MB. Only fetches checked for space. Copies did not, and an attempt that ends on a full disk is lost.

| Option | Outcome |
| --- | --- |
| A larger disk or a smaller program in the test | Rejected. A user's matrix of tests on one data set does the same. |
| Link small inputs when space is short | Rejected. `rename` would fail with `EXDEV` depending on the free space, and directories cannot be linked. |
| Disk as a resource in the scheduler | Rejected. The leader knows neither the size of a directory nor what shares the file system. |
| Wait without a timeout | Rejected. The attempts that hold the space may wait for a message from the one that needs it. |
| Wait whenever less than the headroom is free | Rejected. A machine with 7 GiB free would run one task at a time. |
| Wait for up to 20 s, if the copies are large next to what would remain and other attempts will release space | Chosen, as `InputSpace`. |

The timeout does not run during a pause. Otherwise every breakpoint would admit all waiting attempts and fill the disk before the resume.

A refusal first counted toward the limit of ten full disks. The independent check then failed one run by pausing another, whose
copies held the space. It now counts only if the copies would not fit without the worker's other attempts. The price is that a cycle of channels
whose copies never fit together is retried until it is cancelled.

Outside the faults that fill a disk on purpose, the fullest disk of two runs peaked at 248 and 232 MiB before, and one of those runs failed. It
peaked at 210 and 208 MiB after. Tasks that outlast the timeout can still take all but 2 MiB, and outputs are not estimated at all.

## Wide links

A task with 17,000 inputs of 30 kB on eight workers started 5.7 s after its last producer, and its
worker peaked at 487 MiB. Counting a batch of several MiB as several streams gave 4.5 s, and 427 and
367 MiB in two runs. The guess that buffers held that memory was wrong: the old generation had grown
to 271 MiB, of which about a tenth survived a full collection. Frames that are not of the bulk size
are not recycled, and the collector expands the heap instead of collecting them. The next section fixes that.

## Worker memory

Peak resident MiB of the worker that fetches 17,000 inputs of 100 kB, on one machine.

| Change | 16 new workers | 4 workers, after and beside a nightly of 6 GB |
| --- | --- | --- |
| Before | 1,124 | |
| Pooled copy buffers, senders fill each frame, eight full streams | 158 | |
| With `HeapLimiter`, striping and growing windows | | 369 |
| A receiver copies a backlog of small frames into recycled ones | | 202 |
| Window growth of 6 instead of 14 MiB per process, smaller pools | | 188, 213 |
| Six full streams; `HeapLimiter` checks a busy worker every 100 ms | | 187, 175 |

Filling frames in the sender looked sufficient, but uploads of many 100 kB files took another path. Only
the receiver can cover every sender. The full collections of `HeapLimiter` took 54 to 106 ms on the loaded
machine, up to three times in that whole test, and can delay a freeze by as much. Nothing enforces the
200 MiB: direct buffers held 21 to 41 MB, and have no limit of their own.

## Proxies for a wide link

On 480 workers on 12 four-core VMs, a task with 17,280 inputs of 100 kB started 11.7 and 10.7 s after its
last producer, at 170 MiB. The machine received 140 to 207 MB/s, near the limit of its network.
Without proxies, on the same workers afterwards, it took 10.1 s: **no gain at that size**. They stay for 2,000
workers on 500 machines, where the consumer would make four times as many handshakes, 48 at a time,
and a first packet can take seconds. That is reasoning, not a measurement. A minimal cover of holders was not
built: a worker's peers are its neighbours on a ring, so a cover needs most of the workers.

## Links, not machines, limit a transfer

Plain TCP between 24 two-core VMs, in MB/s per sender, all sending at once:

| | One connection | With Reno | Four to one peer | Two peers | Four peers |
| --- | --- | --- | --- | --- | --- |
| Fast links | 118 to 193 | 104 to 188 | 145 to 248 | 153 to 216 | 195 to 240 |
| Slow links, 14 of 24 | 35 to 65 | 27 to 74 | 41 to 107 | 69 to 188 | 86 to 233 |

A link stayed fast or slow, and its round trip did not show which. In a nightly of 720 tasks, 719 were
done after about 120 s and the run took 151 s: one output of 1.65 GB crossed between two idle machines at
22 MB/s.

| `nightly --scale 0.024 --debug-link --duration-estimates`, one run each | Machines | Wall, s |
| --- | --- | --- |
| Before | 24 of 2 cores | 138, 134, about 143 |
| Stripes from both holders; replica on the first idle peer to answer a ping | 24 of 2 cores | 209 |
| Three parents; replica by measured rate; page cache filled beforehand | 24 of 2 cores | 151 |
| Before | 12 of 4 cores | 134 |
| All of that; replicas download stripes, on further connections and through other peers | 12 of 4 cores | 104 |

The rows also differ in the scheduler, and single slow machines decide them. In the second, a VM that
lost 40% of its CPU to its host saved at 6 MB/s. The rates say more: saves of over 900 MB ran at 57 to
158 MB/s in the last row, while the five slowest in the third ran at 21 to 35.

Not measured by themselves on separate machines: the choice of the replica, window growth,
preallocation, and further connections apart from forwarding. That series was lost to a mistake in a
deployment script.

Reassembling one upload from several connections in memory was rejected, because it either runs at a
multiple of the slowest route or needs a large buffer. Letting the replica pull reuses the download,
whose buffer is the file.

## Three parents for a hot blob

Workers already forwarded while receiving, but a subtree ran at the rate of its slowest link.
`fan-out --scale 0.06` on 120 workers on 12 four-core VMs, alternated, over one transfer at 89 MB/s:

| One parent | Stripes from up to three |
| --- | --- |
| 13.8, 7.7, 8.0 | 2.6, 4.9, 2.4, 2.6 |

A parent is asked only for stripes that it has. Otherwise the parent that is furthest behind would set the pace.

## CPU per byte, again

Workers use about 12 ms per MB produced in the nightly on the four-core VMs, fetches included, so this
did not improve. The profile is flat. Per two-core machine, over 110 s: hashing 9 s, Java code 11 s
including its copies, TLS 2 s, and the kernel 19 s, beside 26 s for the network tunnel and 102 s for the tasks.

Saving 2.4 GB on four local workers, in ms per MB, alternated at a load average of 45 to 90:

| Change | With | Without | Kept |
| --- | --- | --- | --- |
| `O_DIRECT` for replicas of 100 MB | 7.1, 7.6, 7.5 | 7.5, 7.6, 7.4 | no |
| Window growth | 7.1, 7.6, 7.5 | 7.1, 7.8, 6.9 | yes |
| Striped replicas of 300 MB | 7.7, 7.8, 7.7 | 7.3, 7.0, 6.6 | yes, for its rate |

A write to a page that the VM has not used lately costs 4.3 ms per MB, and 0.2 to one that was just
freed. That suggested `O_DIRECT`, but a replica already reuses the pages that it drops. The VM runs
above still had it. Dropping other files' pages ahead of each write would save up to 20 s per machine
on new VMs. It was not built, because it discards useful pages on any other machine, and a full page
cache has the same effect: clearing pages then fell from 20 s to 4 s.

With four workers on each of four 12 GB file systems, 9 GB of pinned blobs on each and inputs cached up
to the headroom, a nightly of 180 tasks passed its checks without a retry.

## One hash per saved byte, and cheaper downloads

The roofline of a save on two workers of one machine, in CPU seconds per GB, from a `perf` profile of 2 GB: one SHA-256 0.74, reading
0.22, TLS at both ends 0.27, loopback TCP 0.6, writing 0.22, and writeback of both copies 0.45. That is 2.5, or three times `openssl dgst`.
The workers spent 5.1: the rest was the second hash 0.74, copies between buffers 0.5, wake-ups, and Netty under C1.

`benchmarks/overhead transfers 20 100`, second round, on eight cores of a VM that ran nothing else, alternated three times. The host's
speed drifted by 40%, so each figure is divided by the same nodes' cost of the upload in that round, which none of the changes affects.

| Change, each alone | Figure | Before | After |
| --- | --- | --- | --- |
| The replica compares a CRC-32 | Save, workers | 1.04, 1.08, 1.07 | 1.10, 0.94, 1.02 |
| No copies through `DownloadFrame` | Download, coordinators | 0.81, 0.72, 0.79 | 0.76, 0.66, 0.72 |
| Only the client hashes a download | Download, coordinators | 0.81, 0.72, 0.79 | 0.64, 0.62, 0.62 |

The checksum gained less than the 14% that the profile had promised: 0.4 s per GB in the one undisturbed run. It covers the bytes that the
producer has hashed, so a receipt still vouches for them, and every read verifies the SHA-256. Uploads of clients are still hashed by
every node, and the leader refuses the new frame from a client.

| Tried | Outcome |
| --- | --- |
| A dedicated TLS connection for each blob of 16 MiB or more, driven by the transferring thread | Dropped. In its one run a save cost 5.6 s per GB against 4.8 and 5.0, with the checksum included. Each blob paid for a handshake. |
| Clients that exchange large blobs with workers under a ticket | Dropped, although a download cost the leader 0.7 s per GB instead of 5.1. It opened the nodes' ports to peers without a certificate. |

Not built: direct buffers from the file to the socket, which would save at most the 0.5 s of copies.

## Consumers of many files

A consumer of 30,000 files started 13 s after its producer's command, because the leader scanned all of the producer's outputs for each
input. `ArtifactIndex` halved that. The worker then resolved the real path of each output four times. Checking each parent directory once
took 8.8, 5.9 and 8.1 s to 5.9, 4.6 and 6.5 s, and 3,000 files from 1.1, 0.9 and 1.0 s to 0.9, 0.6 and 0.7 s.

## Direct buffers, and a checksum after the first hash

A `perf` profile of saves on a loaded machine had 30,000 samples in the workers' data threads: SHA-256 3,200, copies in user space 4,800, Java code
5,600, and switching between threads about 4,000. A consumer then hashed each byte again when it fetched or imported it, and once more before its launch.

| Per byte of a large blob | Before | Now |
| --- | --- | --- |
| Copies in Java, from the sender's file to the receiver's | 5, and 6 with stripes | 1, in the frame decoder |
| Wake-ups of the reader per MiB, at most | 4 | 1 |
| Reads of a striped file by its receiver | 1 | 0 |
| SHA-256 passes until a consumer on a third worker starts | 3 | 1 |

The checksum had been [rejected as a weaker check](early-inputs.md#what-a-byte-costs). It is weaker against forgery, but whoever can write to a store also has
that worker's key. Every read is still verified. A CRC-32 alone would not do, because a record that ends with its own CRC-32, as in PNG,
can change without changing that of the file. CRC-32 and CRC-32C take 0.03 s per GB each, also under C1, against 0.74 for SHA-256.

Workers' CPU seconds per GB, on eight cores of a VM that ran nothing else, alternated. The two changes are one commit. A save was already hashed only
once, so its row shows the buffers alone.

| Load | Before | After |
| --- | --- | --- |
| `overhead transfers 20 100`, save | 4.7, 5.2, 4.4 | 4.5, 3.8, 4.2 |
| The same, download | 1.5, 1.6, 1.3 | 1.2, 1.1, 1.3 |
| The same, upload, which both workers hash | 4.6, 4.5, 4.6 | 5.0, 4.5, 4.7 |
| `nightly --scale 0.002 --time-scale 0.05`, 6 GB | 8.9, 6.4, 6.2 | 4.8, 4.3, 4.4 |

The profile had promised 40% for a save, and the quiet machine shows about 10%: presumably copies and wake-ups cost more where other work evicts the caches.
**A save still costs 5.3 to 6.4 hash passes, and 4 are required.** The largest remainder that is not in the roofline is Netty's Java code for each TLS record
under C1, which takes up to as long as the hash. Avoiding it needs the private fields of Netty's engine, so that was not tried.

Not merged or deleted, although the design review asks for it:

- The two distribution trees cover different inputs. The leader's has only a task's first 16 files. Directories and Ninja layers depend on the holder's.
- Small-blob proxies showed no gain on 12 machines. On 500, a prefetch without them would reach 2,000 holders through a pool of 64 connections. That needs a run at that size.
- Whole blobs and stripes remain two requests, on the same buffers and verification. The two prefetchers are unchanged.

## Followers forward large transfers

`overhead transfers 20 100` on eight cores of a shared VM at a load average of 16 to 41, alternated, in seconds per GB. The later build also has other changes, and no start-up caches.

| | Through the leader | Through two followers, on four streams |
| --- | --- | --- |
| Download, the leader's CPU time | 4.5, 4.4, 3.9 | 0.3, 0.8, 0.3 |
| Download, wall time | 7.4, 9.6, 5.8 | 2.6, 5.0, 2.7 |
| Upload, the leader's CPU time | 7.3, 8.3, 8.4 | 0.6, 0.9, 0.6 |
| Upload, wall time | 7.3, 13.9, 8.5 | 4.4, 8.3, 5.2 |

All coordinators together spend about as much as before. Two other designs were rejected without being built. A follower that serves the whole download would add a handshake
to every small one. A follower that serves any blob by its digest would need nothing from the leader, but would hand out superseded and deleted outputs.

A stopped follower held a transfer for 30 s, because a healthy one can wait almost that long for a worker. `StallMonitor` tells the two apart with a health check on another connection.
