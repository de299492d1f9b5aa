# The artifact store

All figures come from throwaway drivers on one 32-core VM that other builds were loading (load
average 15 to 220), over loopback TLS with fsync on. They show direction, not precise ratios.

## Small files

A task may have thousands of small outputs. Syncing 17,000 files of 4 KiB one by one took 6.2 to
7.4 s on one disk. `syncfs` was rejected untried: it waits for every other task's dirty pages. Small
blobs now go into the pin log, which is synced once. Saving the same files on two workers, hashing
and transfer included, takes 3.2 to 4.0 s, and fetching and verifying them 2.8 to 2.9 s. One such
file is saved in 2.5 ms (p99 7.8 ms), against 0.8 ms for a bare fsync. The cost is a second copy of
each small pinned blob, and a start that verifies them all.

In a chain of 200 tasks on three workers, a task took 24.0 to 27.8 ms with one input and one output,
and 18.0 to 21.1 ms with neither.

## Large files

Two first guesses were slow. Four runs before and four after, not alternated:

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| Yield the virtual thread every 2 ms instead of after each chunk | Stream and hash 512 MiB | 0.81 to 1.57 s | 0.81 to 0.85 s |
| That, and sync 16 blobs at a time instead of one | Save 2,000 files of 100 kB | 2.5 to 3.2 s | 0.9 to 1.9 s |

Saving 512 MiB on two workers takes 1.1 to 2.8 s. Hashing it alone takes 0.4 to 0.55 s, and copying
and syncing it 0.3 to 0.4 s. The receiver hashes and writes on one thread, and syncs only at the end,
so there is room left. Inputs are copied, not linked, because root ignores read-only modes.

## Hot blobs

Redirecting one level at a time would cost a TLS handshake per level. The holder instead keeps a queue
of vacant positions and names the final parent at once. With a fan-out of two and forwarding during
receipt, the bound is two transfers. Simulated with 200 consumers and two holders in one JVM, each
limited to sending 2 MB/s: 8 MiB reached one consumer in 4.1 to 4.2 s and all in 8.6 to 9.0 s, or
2.1 times as long. This was not measured with 2,000 consumers or on separate machines.

## Dead holders

One timeout cannot serve both purposes: a healthy peer is silent for as long as it syncs. Streams
therefore have long timeouts and ping when they stall. A holder that went silent in mid-transfer was
abandoned after 1.4 s. Blobs are served without a lease, since the receiver checks them against a
digest that came from the leader.

## Uploads

Recording uploads in Raft would need records for expiry too. The upload ID instead names the manifest
and its holders, and any leader can pin it again. The run's header refers to the manifest alone, so
its size does not depend on the number of sources.

## Repair and collection

The first rule rebuilt only succeeded attempts. The simulator found a receiver waiting forever for
the lost channel log of a failed sender, so those are rerun too.

Over 1,000 runs that each wrote 1 MB, with 20 runs retained and three workers, sampled every 250
runs: each worker's directory stayed between 26 and 45 MiB and its live heap near 10 MiB, and the
coordinator's live heap went from 25.3 to 25.6 MiB. With one worker on a 20 MB file system and inputs
of 25 MB, two attempts moved to other workers and the run succeeded.

## Small blobs

In a build of 4,000 trivial edges, a worker that received replicas spent 2.1 of its 16 ms per task on them, 0.9 of that in the `openat` that
creates the blob's file. On ext4 without a journal, creating an inode scans those deleted in the last five seconds, and each task deletes
about a dozen. A small pinned blob is durable through the pin log anyway, so its file was only a cache entry. All blobs up to 64 KiB
now share one sparse file. Extents are block-aligned, so punching a hole frees exactly what deleting the file did, and no compaction is needed.

- Reading from the pin log itself would save the second write, but cached blobs are not in it, and its compaction would move them.
- Keeping them in memory would not fit a worker's 200 MiB.
- A reader gets the verified bytes and never an offset, because an evicted extent is reused.

The cost is that small cached blobs no longer survive a restart, and that small inputs are copied into a sandbox instead of linked.
For 2,000 trivial edges on four shared cores, alternating, the four workers used 37.5, 42.9 and 40.6 CPU seconds before and 34.4, 34.2 and
31.3 after. Wall times were 30.9, 33.4 and 32.3 s against 32.1, 34.1 and 28.9 s, so they show no gain.

The change exposed a gap: a pinned small blob that was missing during a compaction, and was then fetched into the cache, counted as intact
although it was not in the log. The inventory now reports it as damaged.

It also left a branch on the size in six methods of `BlobStore` and in four transfer classes. The index now holds a `StoredBlob`, which is a file or an
extent, and receivers write to a `PendingBlob`. `BundleWriter` keeps its branch, because it links a large file and has nothing to receive.
Reading that code found two faults:

- A `NoSuchFileException` from the reader's own output, which creates files when it splits a pack, discarded the intact blob as corrupt.
- A size of 2^63 or more in an upload counted as small. It was stored with a negative size, which disabled the quota until its eviction.

## Failed fsyncs

On ext4 over a full loop device, the first pin of a blob failed and the second gave a receipt for a file that the disk did not hold.

| Option | Outcome |
| --- | --- |
| Discard the blob | Not enough: the retry links the same inode from the sandbox, and another store or an earlier process may have received the error. |
| Read every blob back from the disk | Sound, but reads all outputs a second time. Not built. |
| Copy a file whose error may have been consumed, then sync the copy | Chosen. The usual save copies nothing. |

The pin log and the Raft log had the same fault across a restart: replay read the lost records from the page cache, and later appends were confirmed
behind a gap. Both are now copied at the start. A test that remounted the disk to drop the cache proved nothing while another mount namespace held the mount.
