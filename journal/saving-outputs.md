# Saving an output with fewer copies

At full size the workers spent 17 CPU s per GB of output and wrote 3.9 times its size. A byte was hashed by its producer, again by the
sender, by the replica, by a consumer's fetch and by the copy into its sandbox, and written at four of those steps.

## What each change gains

`benchmarks/run nightly --scale 0.004 --size-scale 0.25 --time-scale 0.02` (3 GB) after a warm-up run, on four workers and eight cores of
a shared VM, over loopback, without start-up caches. The other cores had a load average of 30 to 200. Each row adds one change, and the
builds alternated. "Dirtied" is `write_bytes` of the workers and their tasks over the output, which counts pages whether or not they reach the disk.

| Change | Workers' CPU s per GB | Of that in user space | Dirtied |
| --- | --- | --- | --- |
| Before | 11.7, 7.7, 8.1 | 5.3, 5.1, 5.3 | 4.1, 4.0, 4.1 |
| The sender does not hash again, and stripes are hashed as they arrive | 7.2, 7.0, 7.5 | 4.6, 4.4, 4.8 | 4.1, 4.1, 4.2 |
| Outputs are linked into the store | 6.6, 7.4, 7.0 | 4.4, 4.7, 4.6 | 3.1, 3.1, 3.1 |
| [Inputs as shared layers](reused-inputs.md), which were dropped | 7.8, 6.8, 6.9 | 4.5, 4.5, 4.6 | 2.9, 2.8, 2.9 |

An earlier series gave 9.0, 7.8 and 9.5 before, and 6.1, 9.6 and 8.7 with the first two changes. **So the gain of the link in CPU time is within
the noise here.** That noise is the kernel's: a page that the VM has not used lately costs up to a third of the data threads' time. The
gain in written bytes is exact. The full-size run was not repeated.

What remains per GB of output: 2.8 hashes at 0.73 s (producer, replica, 0.45 for fetches and 0.4 for copies of inputs), 1.8 s for TLS and
TCP at both ends of 1.45 transfers, and about 1.5 s for reading and writing the page cache.

## The link

An earlier link [was removed](bugs/exec-corrupts-saved-copy.md) because `exec` could write to it.

| Option | Outcome |
| --- | --- |
| Rename the file into the store | Rejected. A repeated save scans the sandbox again, and `exec` must find the file. |
| Link, and give the store a new copy before `exec` | Rejected. Other workers of the machine may have linked to the same inode by then. |
| Link, and give the sandbox a new copy before `exec` | Chosen. Only a debugged task pays for the copy. |

A failed `fsync` of the store now consumes the error of the sandbox's file too, and damage to the store changes both. A repeated save
could then have stored zeros under a new digest, so it compares the digest with the first one.

## Hashing while sending

Rejected for now. A peer can say that it has a blob only once the digest is known, and early consumers wait for that digest too. With one
read for both, the hash would run at the speed of the link. Hashing first delays a transfer by 0.9 s per GB, against 6 s for the transfer itself
at 170 MB/s. The receiver's hash and both disks do overlap it.

## Holes

A digest does not describe holes, and carrying a map of them through the coordinators to the client would have changed three protocols. Every writer therefore
leaves out aligned blocks of zeros. A store still preallocates the whole size and counts it in its quota, and the zeros are still hashed.

## Compression

`benchmarks/overhead objects` with the 28 MB of object files of libgit2 at `-O0 -g`, on a default local cluster. The bytes include Raft's.

| Over the size of the objects | Sent | Stored on the first night | Added by a second in which a tenth differs |
| --- | --- | --- | --- |
| Before | 1.07, 1.07, 1.07, 1.07 | 3.19 | 1.70, 1.60 |
| zstd at level 1 | 0.39, 0.35, 0.36, 0.35 | 3.19 | 1.83, 1.75 |

The second night gained nothing from it, and [needed another placement](second-night.md).

Compressing a batch whenever the sender had just waited for the link was rejected by reasoning: on a fast link every uncompressed batch fills the
queue, so half of them would be compressed. `CompressionPolicy` compares two measured rates instead. Its choices are tested with a simulated link only.

## Small tasks

A profile of 5,000 trivial tasks had no item above a fifth of the workers' virtual threads: the save took 20%, of which a third was `fsync`, and the
launch 12%. On a loaded machine a hop in a chain took about 8 ms for two commits, 9 ms for its specification, input and sandbox, and 3 ms for the save.
Nothing was changed. Halving it needs the specification inside the assignment, and a successor that is assigned in its producer's commit.

## Fewer wake-ups of the receiver

On a link that is slower than the CPU, the receiving thread wakes for each packet. `SO_RCVLOWAT`, set to the rest of the current frame, was built and **not kept**, since its gain is within the noise.
Two workers saved 1 GB over loopback at 1.3 Gbit/s with an MTU of 60,000, beside idle-priority loops on their four cores, alternated:

| | Workers' CPU s | Context switches, in thousands |
| --- | --- | --- |
| Without | 4.8, 4.7, 5.4 | 25, 14, 24 |
| With | 4.9, 4.6, 4.6 | 15, 15, 5 |

## The page cache

CPU seconds for 1 GiB on ext4 with large folios, from a C program on a loaded VM whose pages had been used before, two runs each:

| Writes | Write and sync | Its wall time | Read | Delete |
| --- | --- | --- | --- | --- |
| Buffered, 256 KiB, write-back every 16 MiB (the store's) | 0.21, 0.26 | 0.26, 0.30 | 0.05, 0.06 | 0.08, 0.09 |
| `O_DIRECT`, 256 KiB | 0.33, 0.34 | 1.32, 1.33 | 0.30, 0.27 | 0 |
| `O_DIRECT`, 1 MiB | 0.13, 0.14 | 0.65, 0.76 | 0.13, 0.12 | 0 |

`O_DIRECT` would save about 0.1 s per GB of a replica that is read once, and block a carrier thread for each write. It was rejected again.

A page that the VM has not used lately costs far more. In 15 s of a nightly on 16 VMs whose memory had been touched beforehand, one machine's workers spent 1.6 of their 12 CPU s clearing pages and 0.08 s copying into them, and its tasks
cleared pages for another 2.2 s. Freed pages are reused, so these changes keep the cache small:

- A producer drops an output whose only consumer has the replica. That is about half of the nightly's bytes.
- A consumer drops or deletes such an input after its success. Doing so right after the copy was rejected, because a restart at a breakpoint would then read the disk or fetch again.
- A producer drops a final output after 10 s. Doing so at once was rejected, because a short run's download follows immediately.
- The scrubber's interval followed the store's size at the previous pass, which is zero on a new worker. So each worker read all its pinned blobs again from second 32 of a build, at 32 MiB/s.
  The interval now follows the current size.

After a local nightly of 3.3 GB, the stores had 7.1 GB in the page cache at 817b4cac, 5.7 GB with the first change and linked outputs, and 3.6 GB with the next two (one run each).
**The gain in CPU time was not measured**, since this machine's pages have all been touched and the local runs end before the scrubber's second pass.
A limit on all cached blobs was rejected: on a machine with warm memory it would only add disk reads.
