# Replicating an output while its command runs

The bound of the [nightly build](nightly-build.md) saves an output during its command. Workers saved it afterwards, which takes 10 s per GB on those machines, three
times on the critical path.

## Knowing what the command has changed since

| Option | Outcome |
| --- | --- |
| Compare modification times | Rejected. A store through a mapping does not update them once the page is dirty. |
| A read lease | Rejected. It blocks or fails the task's next `open`, and cannot be taken while the file is being written. |
| Hash during the command too, and check with a CRC at the end | Rejected. It saves 0.7 s per GB of delay, but costs another read, and the digest would depend on the CRC. |
| Hash the final file, and let the peer fetch the stripes whose checksums differ | Chosen. A patched header costs one stripe. A changed stripe with the same 64-bit checksum would go unnoticed in the replica. |

An offer used to be a hard link. That changes the link count and the change time, which `tar` reports as a changed file. The worker now opens the path for each request, with `O_NOATIME`.

## Gain

Seconds from the end of a command with an output of 400 MB to the start of its consumer. Two workers ran on a shared VM, with loopback limited to 100 MB/s by `tc`, alternated.

| The command | Before | After |
| --- | --- | --- |
| Writes, and then runs for 6 s, like the nightly's tasks | 4.6, 4.2, 4.3 | 1.1, 0.8, 0.8 |
| Appends 20 MB at a time, over more than 5 s | 4.4, 4.2, 4.2 | 1.0, 0.8, 1.1 |
| Writes as fast as it can, and exits | 8.5, 4.4, 4.5 | 1.3, 3.6, 3.8 |

Compilers and linkers mostly write at their end, so they gain less than the benchmark does. The first pair of the last row ran beside other builds on the same cores.

`nightly --scale 0.003 --size-scale 0.6 --time-scale 0.4` with about 38 pauses, on eight workers and eight cores, with loopback at 400 MB/s. The load average rose from 43 to 81
during the series, so it shows neither a longer freeze nor the absence of one.

| | Before | With this change and [direct buffers](data-path.md#direct-buffers-and-a-checksum-after-the-first-hash) |
| --- | --- | --- |
| Wall time, s | 32.4, 38.2, 37.2 | 31.9, 33.9, 35.6 |
| Freeze, p50 in ms | 33, 64, 57 | 39, 62, 63 |
| Freeze, maximum | 127, 167, 167 | 88, 212, 200 |

[Early starts](early-starts.md) cover the command that writes at its end.

Early replication was deleted: see bugs/early-replica-keeps-old-stripe.md.
