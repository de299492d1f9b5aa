# Fetching only the files that a Ninja task uses

A task of a Ninja build sees the outputs of all its ancestors, and a test those of the whole build. Each worker stored all of them twice.

A layer now has a hole for each large file. The seccomp handler resolves each observed path in the task's root, and fills the file if its inode is such a
placeholder. A worker that joined after a build with 200 MB of outputs, and ran only tests that read none of them, stored 2 MB afterwards.

**Wrong guess:** that `stat` need not count. Filling changes the ctime, and `tar --sparse` takes a file without blocks for a hole, so
`ls -l` on a directory fetches its large files. Packed files, of up to 256 KiB in an upload, and files of up to 64 KiB are still fetched with their layer.

## Accesses that the handler misses

The worker's lookup differs from the task's if a link leads through `/proc/self`, or if another thread changes the path in between. The first version had a list of
such paths, and still read zeros through a link on the host.

| Option | Outcome |
| --- | --- |
| No file until it is filled | A miss is `ENOENT`, which `test -f` and globs take for an answer, and the overlay caches it. |
| A socket or a loop of links | `stat` and `readdir` show the wrong type, and the overlay keeps the old inode. |
| Mode 000 | The task's root ignores it. |
| `metacopy` stubs with a missing data file | Needs root or Linux 6.16. |
| A write lease on each placeholder | A descriptor for each, and after 45 s the kernel lets the task read zeros. |
| A fanotify mark on each placeholder | Chosen. The task can read zeros, but its result is never accepted. It replaces the list, and covers a refused filter and the worker's own reads. |

Without root the event has no PID, so every attempt that has the layer is discarded. **Wrong guesses:** that their next attempts could simply run unobserved, which
fails the rename of a directory without root; and that the worker's read-only close means a read, although the JDK opens a file to set its time. The worker's own opens count too, except during the fill: the copy-up of a hole reads nothing.

A layer of changes lies above that of an earlier build, whose blobs may be gone. So "all files" means those that the task can see.

## Cost

Resolving every path cost the handlers 12.4 and 12.8 s for the library of libgit2, against 9.0 s without placeholders. They now skip a path in the roots that has neither
the name of a placeholder nor a link. With that, all of libgit2 on a new cluster of two workers, on eight reserved cores at a machine load of 210 to 360, in two alternating pairs:

| CPU seconds | Without placeholders | With them |
| --- | --- | --- |
| Handlers | 49.0, 53.3 | 53.4, 58.9 |
| Workers in all | 90.0, 97.7 | 95.9, 105.3 |

The wall times, 44 and 69 s against 39 and 66 s, show only the load.

Paths outside the roots, such as system headers, are still resolved. Letting the last name decide for those too was built and **not kept**, since a small layer now has no placeholders.
Its price was a rerun if a task reads through a link on the host that has another name than its target. In `perf` profiles of 200 compiles that each include 15 system headers, one run each at a load of 200 to 330, the
resolution fell from 641 to 72 ms of the handlers' 5,300. The lookup that follows it rose from 464 to 578 ms, so the gain is about 8% of the handlers, and within the noise of their total.

A call that waits is a blocked call, which a freeze accepts as stopped: in one trial a pause took 26 ms while the file's holders were suspended.

## What a review found

| Fault | Fix |
| --- | --- |
| The gdb of a backtrace opened the source file of the current frame. If that was a placeholder, every attempt with its layer was discarded after the resume. | `set source open off`. Reproduced by a test first. |
| The wait for a file counted toward the task's `timeout`, so a slow link could fail a correct test. | The attempt's clock stops for it. Found by reading. |
| The stop for a fetch disturbs a task with an outside peer. On a large cluster, each rerun would lack the file again. | Such a rerun gets all files before its launch. Found by reading. |
| A placeholder that damage had extended kept the extra bytes. | The fill truncates it. |

Still true: `exec` fetches every file that the task can see, which in a build larger than one disk fails.

## A backup of the worker

The random fault test copies a live worker's directory with `cp -a`. In one run that opened a placeholder, and an attempt that had read the right bytes was discarded.

| Option | Outcome |
| --- | --- |
| Ignore processes outside the sandboxes | Impossible without root, where an event has no PID. With root, the process can have exited. |
| Ignore the worker's own mount | A mount mark needs root. |
| Clear an attempt whose observations name no placeholder | Not built. It would trust the lookups whose misses the marks exist to catch. |
| Placeholders only in a layer with 32 MiB of such files | Chosen. A smaller layer gains a fraction of a second from them, and pays the handlers' cost and this risk. |

The fault remains for large layers, as a known issue. **The layers of the random fault tests are below the threshold**, so those no longer exercise placeholders. Before it, they passed in the review with them.

## Watching a kept layer

Each further run made every worker read its layer of sources again: 500 ms for each task of an edit among 60,000 files. A layer of 1,000 files or more now has a fanotify mark on each inode from
its second run on, and is read again only after an event. The first version postponed the check with each new run, so a series of short runs never read the layer, and fanotify does not see a disk that
returns other bytes. A check is now at most ten minutes old when a run begins.
