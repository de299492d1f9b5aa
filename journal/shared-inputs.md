# Sharing inputs between tasks

Every attempt copied and hashed all of its inputs. Tasks that declared one tree of 20,000 files ran at 5.4 per second on 12 cores.

| Option | Outcome |
| --- | --- |
| Hard links to the store, below an overlay | Rejected, as [before](linked-inputs.md). Damage to the store would reach running tasks, and equal inputs would be one file. |
| The same, with `metacopy` stubs for the link counts, and a lease that copies the file up when a writer appears | Not built. It would save the last copy of a large input, but needs root or Linux 6.16, and a mapping stays on the damaged inode. |
| Reusing a private copy for each slot, with inotify to find changes | Not built. It has exact POSIX behavior, but takes the time and the space once for each slot. |
| One verified copy for each worker, as a lower layer | Chosen. |

Tasks that each read one file of such a tree, on two workers and eight cores of a shared VM:

| | Tasks per second, including the first copies | In a second run |
| --- | --- | --- |
| Private copies, 32 tasks | 3.6, 4.2 | 3.3, 3.4 |
| Shared, 2,000 tasks | 333, 297, 281 | 423, 341, 336 |

The other cores had a load average of about 30. A task then costs the workers about 8.5 ms instead of 2 s.

## Outputs

An output can contain shared files: the task may rename an input, or leave a declared output unchanged. Keeping a descriptor of the mount
would let the kernel answer, but `exec` mounts the same upper directory again, and the old mount then shows stale entries. The worker
copies those files up instead, so the scanner of outputs stays as it was.

## Without root

An overlay in a user namespace fails the rename of a lower directory with `EXDEV`. `mv` hides that, but `os.rename` does not, and such
workflows worked before. Private copies on such workers would have left the usual installation without the gain. Their tasks get a filter
for renames only, with the helper that Ninja edges already use.

## Fetching only what a task uses

A task of a Ninja build sees the outputs of all its ancestors, and a test those of the whole build. Each worker stored all of them twice.

The layer now has a hole for each large file. The handler resolves each observed path in the task's root, and fills the file if the inode is such a
placeholder. **Wrong guess:** that `stat` need not count. Filling changes the ctime, and `tar --sparse` takes a file without blocks for a hole, so
`ls -l` on a directory now fetches its large files. Packed files, of up to 256 KiB in an upload, and files of up to 64 KiB are still fetched with their layer.

A worker that joined after a build with 200 MB of outputs, and ran only tests that read none of them, stored 2 MB afterwards.
In one trial, a pause took 26 ms while a task waited for a file whose holders were suspended, and that attempt succeeded after the resume.

Resolving every path cost the handlers 12.4 and 12.8 s for the library of libgit2, against 9.0 s without placeholders. They now skip a path in the roots that has neither
the name of a placeholder nor a link. What that gains has not been measured.

The call waits uninterruptibly, which the freeze accepts as stopped. Write leases on the
placeholders would need no filter, but the kernel breaks them after 45 s and then lets the task read zeros.
