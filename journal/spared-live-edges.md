# Live edges across `restart --source`

## Problem

Every task of a Ninja build sees every source, and its reads are known only when it ends. A replacement therefore superseded every live edge. In a model tester's
build it discarded four unrelated edges, two of them after 33 and 26 s. On the nightly it would discard one edge for each slot.

## Options

| Option | Outcome |
| --- | --- |
| Give the live attempt the new file | The lower layers of a mounted overlay cannot change. |
| Ask each frozen worker at the restart what its attempts have read | It says nothing about later reads, and adds a fan-out to the restart. Not built. |
| Let the attempt finish, and compare its observations | Exact, and the verdicts on stale results already do it. Alone it fails in two ways: the old file can make an edge hang, and an edge that fails on it would freeze the run again. |
| That, and the worker polls for an access to the path and then kills the attempt | Built and reverted. In `RandomFaultsIT`, a reader on a suspended worker executed 1.6 s after the restart was acknowledged. |
| That, but only for frozen attempts. The worker checks past accesses before the thaw, and refuses later ones | Chosen. The acknowledgement waits for no worker, because a reader never executes again. |

The worker's check follows the links that the task started with. A read through a link of the task or of the host is found only by the verdict, after the attempt has finished.

A failure of a spared attempt is repeated and hits no breakpoint, as a failed task is at every replacement. Comparing a failure's reads would need them in the log.

## Wrong guesses

- The verdict first compared host files too, as for any stale result. An unrelated edge that had opened a FIFO then ran again, because that answer is unknown. The result is as
  new as a fresh one, so only the task's view is compared.
- Treating the result as that of an override would have ordered it after every writer of a directory that it lists, with a visit of all tasks for each success.
- Failing a later access and then killing the sandbox left the task 70 ms in which to act on the error. In `RandomCgroupFaultsIT` one recorded a corrupt input. The caller is now killed before its call is answered.

## Result

Of four live edges in `NinjaRestartIT`, the unrelated one keeps its attempt, where all four were superseded. The three readers end with the new content: one that hangs on the old
file, one that reads it after the resume, and one that reads it through a link. The simulator's reuse scenario passed 1,500 seeds. The simulator's check of live attempts exempts
the replaced paths, and that of results is unchanged. An edge with unobservable reads still runs again.

A review replaced four headers, one in each freeze of one build of libgit2. Of 72 frozen edges, the 12 readers ran again and none of the other 60, and all 247 objects and programs equalled those of `ninja` on the edited tree.
Reads through an open descriptor, `/proc/self/fd`, a hard link, a link of the task or the host and a copy of the directory all ended with the last of two replacements.
