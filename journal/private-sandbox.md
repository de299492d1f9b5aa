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
on `PATH` are shared, and an observed task fails if it has looked for a file that the host has. An unobserved task fails if its command or variables search such a directory,
as with `-I` or `CPATH`, and neither mention it otherwise nor create it. That is the attempt for `script-skips-hidden-toolchain`, whose test still fails with it, since the option is inside a script.
Observing every task would close it, at [10 µs or more for each call](read-observation.md#the-cost-of-a-call). Sharing every existing path that a command mentions was rejected, because a leftover of a local build would make two tasks share it again.

## What a review found

| Fault | Fix |
| --- | --- |
| A shared symbolic link was mounted as its target. A link to a project's parent therefore showed the host's checkout instead of the overlay. | A link is recreated as a link. |
| A link on `PATH` that led into `/tmp` hid its toolchain, and the shell silently took the system's compiler. | `PATH` is resolved in the same way as a host path. |
| Replacing one checkout had both machines of a cluster avoided as broken. | `Termination.host_changed`. The retries stay bounded, since a task can cause the change itself. |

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

So a start takes about 0.3 ms or 5% longer, which misses the aim of no cost. Half of it was the watch on `/tmp` and `/dev/shm`, whose lookup all sandboxes now share.
These are the 10th percentile and the median at a load average of 90 to 184, again comparable only within a row:

| User | Launches | Before | A lookup for each sandbox | A shared lookup |
| --- | --- | --- | --- | --- |
| root | 2,500 | 4.55, 7.01 | 4.84, 7.28 | 4.66, 7.18 |
| root | 1,000 | 4.73, 6.66 | 4.93, 6.78 | 4.88, 6.80 |
| root | 1,000 | 5.40, 9.79 | 5.94, 10.31 | 5.68, 10.55 |
| nobody | 1,000 | 7.29, 12.27 | 7.26, 12.45 | 7.45, 12.40 |
| nobody | 1,000 | 5.08, 7.56 | 5.35, 8.16 | 5.34, 7.93 |

The longest run leaves 0.16 ms or 2%, and the others 1 to 8%, so the aim is still missed. Of that, 0.1 ms passes before the process is created, spread over the planning of the mounts
and the registration of the watch. A cluster does not resolve such a difference. These are trivial tasks per second on eight cores, without start-up caches, with a tmpfs each, at a load average of 44 to 98:

| User | Before | After |
| --- | --- | --- |
| root | 471, 606, 507 | 504, 471, 552 |
| nobody | 441, 490, 461 | 468, 493, 538 |

A profile then showed 0.28 ms of each start in building the chain of calls. These are again the 10th percentile and the median, as root, at a load average of 117 to 200:

| Launches | 817b4cac | 69ac3ce9 | No clearing of contexts and stacks, and `makecontext` without `errno` (kept) | Also one allocation for all arguments (dropped) |
| --- | --- | --- | --- | --- |
| 1,000 | 2.40, 3.04 | 2.57, 3.25 | | |
| 2,500 | 1.93, 2.68 | 2.06, 2.81 | 2.00, 2.74 | |
| 3,000 | 2.82, 4.35 | | 2.89, 4.50 | 2.92, 4.51 |

That halves the difference, to 0.07 ms at the 10th percentile, or 2 to 3%. **The aim is still missed.** The private directories need three more mount calls, and their planning and watch take 0.1 ms of CPU time.
