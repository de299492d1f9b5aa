# Inputs that share a file with the store

Large inputs are hard links to blobs, [which saves a copy](data-path.md#cpu-per-byte). They were verified before the launch and never again.
The random fault scenario overwrites the blobs of one worker, and in 3 of 28 runs on a loaded machine it did so while a link task was live
there. The task read the damaged bytes, and in the run that was examined its output was accepted. The scenario had passed many times before,
because both have to coincide.

| Option | Outcome |
| --- | --- |
| Compare modification times after the task, and discard its result | Rejected. The task would still read wrong bytes and could act on them outside the sandbox, so P5 and its check would have to be weakened. |
| Read-only modes | Root ignores them, and the task would see them. |
| Immutable attribute or fs-verity | Need root or a particular file system. |
| Always copy | Correct, but a link's inputs take their space twice. Copying 7,000 files of 100 kB took 1.7 to 6.2 s on a loaded machine. |
| A read lease on each file | Chosen. The kernel blocks any writer, root included, until the worker has killed the task. |

A lease costs a descriptor. The worker polls its leases instead of handling SIGIO, since a writer waits for 45 s and a JVM has no
supported way to handle signals. A file is now hashed after its lease is taken, also if it has just been fetched. Neither a lease nor a copy
protects against a disk that returns wrong bytes after the verification.

The independent check found two gaps. The leases ended with the command, although `exec` can mount the inputs again and change an
output; they now last until the sandbox is deleted. And `open` with `O_RDONLY | O_TRUNC` truncates a file without breaking a read lease,
because the kernel looks only at the access mode. That cannot be delayed, so the poll also compares sizes and the result is discarded.

## Cost

Seconds from the last producer's end, or from `restart`, to the start of a task with these inputs. A default local cluster ran on an
otherwise idle 32-vCPU machine, and old and new alternated three times, with three restarts each.

| Inputs | First start, before | After | Median restart, before | After |
| --- | --- | --- | --- | --- |
| 102 of 20 MB | 1.12, 1.56, 1.47 | 1.59, 1.68, 1.25 | 1.96 | 2.26 |
| 8,500 of 100 kB | 0.93, 1.29, 1.20 | 1.34, 1.41, 1.48 | 1.64 | 1.89 |
| 17,000 of 100 kB | 1.96, 2.10, 2.12 | 3.54, 3.30, 3.27 | 3.32 | 4.38 |

That machine allows 20,000 open files, so the last row copies 7,000 of its inputs. The systemd unit allows enough for all, which was not
measured. In that row the workers peaked at 193, 185 and 196 MiB before, and at 212, 182 and 186 after. An earlier version, which linked
and unlinked each file beyond the last lease, reached 234, 185 and 239 MiB in a run that continued with the large inputs.

## One corrupt blob per retry

The first version made 6 of 37 runs of the scenario hang. The old check had covered all input files and discarded every damaged one, whereas
the new one covers only linked files. Small inputs are copied, a copy stops at the first corrupt blob, and retries are a second apart. A
thousand damaged inputs therefore took a thousand seconds. Directories and the layers of Ninja builds had always behaved like that.
`Reservation.readBlobs` now verifies all of a reader's blobs once one has failed.

Linked inputs and outputs were deleted: see bugs/equal-inputs-share-one-inode.md and bugs/exec-corrupts-saved-copy.md.
