# Reusing the copies of inputs

Every attempt copied and hashed all of its inputs. Tasks that declared one tree of 20,000 files ran at 5.4 per second on 12 cores.

| Option | Outcome |
| --- | --- |
| Hard links to the store | Rejected, as [before](linked-inputs.md). Damage to the store would reach running tasks, and equal inputs would be one file. |
| One verified copy for each worker, as the lower layer of an overlay | Built, and dropped after its review. It ran 281 to 423 tasks per second on eight cores. But a read-only mapping kept the old bytes after the task had written to the file, a silently wrong result, and the working directory could not be the upper directory of the task's own overlay. Without root it also needed a seccomp filter for renames. |
| The same, with a rerun on private copies after any copy-up | Not built. Every task that changes an input would execute twice, with its side effects, and so would one that only adds `__pycache__`. A refused mount leaves no trace. |
| Read-only bind mounts of inputs that the workflow marks | Not built. An unchanged workflow gains nothing. |
| Reflinks | Not on ext4, and still one call for each file. |
| Private copies, renamed into the next attempt if nothing has changed | Chosen. A task has ordinary files, so the only question is whether the detector is sound. It takes the space of one copy for each slot, as before. |

## The detector

| Option | Outcome |
| --- | --- |
| Compare every ctime | Grows with the tree: an estimated 20 ms for 20,000 files, as much as the rest of a task. It also has to wait for the coarse clock. |
| inotify on the directories | Unsound. `ln tree/a other/b; echo >> other/b; rm -r other` sends the directory of `a` no event. |
| inotify on every inode | Sound, but 12 copies take 240,000 of the watches that the tasks' own programs need. |
| fanotify on every inode | Chosen. It has a limit of its own, and needs no root from Linux 5.13. |

**Wrong guess** of the first design: that such a detector misses writes through a mapping. There is no event for the write, but there is one for the
last close of a file that was open for writing. That close precedes the end of the sandbox, unless the task has passed the open file to something outside it.
An overlay that a task mounts, and `chattr`, cause events on the tested kernel, but not on all older ones.

## How many copies

**Wrong guess:** that the copies would stop at the number of slots. The first version wrote one whenever none was idle. A worker with four slots then had 40
attempts, about 25 of them copying. They occupied every carrier thread, so the attempts that had a copy could not finish, and the run stood still at 400 of 3,000 tasks.
An attempt now waits for a copy while those are being released, for at most the time of one write.

A copy is released before the save, because the next attempt starts during it. A later `exec` gets a new one. What that gains by itself was not measured.

Tasks per second that each read one file of the tree: 3,000 tasks, one coordinator and two workers on eight reserved cores of a VM, no start-up caches.
The other 24 cores had a load of 80 to 150, and shared the disk. The variants ran one after the other, not alternately.

| | A new tree, including the first copies | The same tree again |
| --- | --- | --- |
| 817b4cac, 24 tasks | 3.1 | |
| Reuse, one thread for each copy | 211, 243, 206, 252 | 423, 424, 381, 408 |
| Reuse, four threads for each copy | 320, 278 | 450, 410 |

## The nightly build

Of its 4 TB of input copies, 1.4 TB are three libraries that 6,000 tasks read. A worker gets those tasks seconds apart, so the leader marks such inputs as hot,
and their first copy is kept for a minute. The gain has not been measured.

Moving a fetched blob out of the store instead of copying it was not built. Most large inputs of that build are pinned where they are read, as the replica or the original,
and a pinned file cannot be given away. Another worker of the machine can also have linked a cached one.
