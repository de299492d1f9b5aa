# A sandbox that the host cannot change unnoticed

Model testers showed three wrong results under default settings.

- A checkout was deleted and cloned again on a worker's machine during a pause. Linux detaches a mount from every namespace when its mount point is
  deleted. The compile read the new header and was cached under the old one, so a later clean build was wrong.
- Deleting `/tmp/.freezeframe` detached the working directory in the same way, and a task succeeded with an empty artifact.
- Two runs used one fixed name in `/tmp`, and one saved the other's data. Killed attempts also left their files there.

## Mount points

| Option | Verdict |
| --- | --- |
| Replace every ancestor of a project with a private copy, so that no mount point is the host's | Rejected by reasoning. It prevents the fault, but costs a mount for each entry of each ancestor, and a file that is created beside the project is no longer shared. |
| An overlay on the ancestors | Rejected by reasoning. Writes to the host would be lost, and a user namespace refuses a lower directory with mounts below it. |
| Compare inodes at the exit | Not enough alone. ext4 reuses the number of a deleted directory, a rename can be undone, and a resumed task would write into the new checkout until it ends. |
| `IN_DELETE_SELF` on the mount point | Rejected by reasoning. It is delayed while any shell is in the directory. |
| inotify on each directory of the lookup, and the comparison | Chosen. The attempt is killed at once, also while it is stopped, and runs again. |

A project below `/tmp` needs no watch, because its mount point is in the private directory. Watches are never removed: adding one can block on a network
file system, so it happens outside the lock, where it would race with a removal.

## /tmp

It is a directory on the worker's disk, since a tmpfs would turn a linker's temporary files into memory that nobody has reserved. An overlay with the
host's `/tmp` as its lower directory would keep toolchains visible, but also stale files, and overlaps a data directory in `/tmp`.

A hidden toolchain can be silent: a compiler takes the system's header if `-I/tmp/sdk` is empty, and a shell takes the next directory of `PATH`. So directories
on `PATH` are shared, and an observed task fails if it has looked for a file that the host has. An unobserved task that falls back silently
is not detected. Sharing every existing path that a command mentions was rejected, because a leftover of a local build would make two tasks share it again.

## Earlier results

**Wrong guesses:** a salt in the cache key does nothing, because the keys of old runs are computed anew from their plans. A salt in the hash of the worker's
`PATH` was built, and misses the tasks that set `PATH`. A result now carries `had_watched_mounts`. The recipe of a Ninja edge includes its host paths,
so every edge runs once more.

## Cost

Milliseconds from the launch to the exit of `true`, as the median of 1,000 to 1,500. All versions run in one JVM and alternate at each launch. The load
average was 54 to 119 on 32 cores, so only figures in one row are comparable. Two copies of the old version differed by 0.01 ms.

| User | Before | A tmpfs each for the sandbox's root, `/dev/shm` and a hidden directory | One tmpfs and bind mounts (chosen) | That without the watch |
| --- | --- | --- | --- | --- |
| root | 9.21 | 9.82 | | |
| root | 8.87 | 9.11 | 8.91 | |
| root | 7.23 | | 7.56 | 7.43 |
| root | 4.24 | | 4.54 | |
| nobody | 7.41 | 8.02 | | |
| nobody | 6.63 | 7.12 | 7.06 | |
| nobody | 5.49 | | 5.77 | |
| nobody | 5.57 | | 5.82 | 5.66 |
| nobody | 3.97 | | 4.13 | |

So a start takes about 0.3 ms or 5% longer, which misses the aim of no cost. Half of it is the watch on `/tmp` and `/dev/shm`, which all sandboxes could share.
A cluster does not resolve that difference. These are trivial tasks per second on eight cores, without start-up caches, with a tmpfs each, at a load average of 44 to 98:

| User | Before | After |
| --- | --- | --- |
| root | 471, 606, 507 | 504, 471, 552 |
| nobody | 441, 490, 461 | 468, 493, 538 |
