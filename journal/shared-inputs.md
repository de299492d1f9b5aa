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

## Not built: fetching only what a task opens

A test of a Ninja build still gets every output of the build. The plan is a sparse placeholder for each large file in the layer, which the handler fills
when an observed call resolves to its inode, and all of them before an unobservable call or an `exec`. The call then waits uninterruptibly for a transfer,
so two things must exist first: a freeze that accepts such a thread as stopped, and clocks that stand still meanwhile. Write leases on the
placeholders would need no filter, but the kernel breaks them after 45 s and then lets the task read zeros.
