# What a byte of the nightly costs a worker

## Problem

At [full size](full-size.md) the workers spend 12.4 CPU s per GB of output, and the machines write 3.1 times the output. 8 and 2.7 are required. The question was which passes over a byte can go.

## The profile

`perf` at 999 Hz on `benchmarks/overhead nightly`, with 60 tasks and 2.1 to 2.4 GB on four one-slot workers with a machine ID each, over loopback, with start-up caches. Eight cores of an Intel VM, shared with
tests, at a machine load of 100 to 200. One run for each column. The first build began 20 s after the workers' start.

| CPU s per GB of output | First build, 47 s | Second build, 16 s | Passes, counted from the code |
| --- | --- | --- | --- |
| SHA-256 and the MAC | 1.17 | 1.09 | One hash at 0.79, and about 3.7 MACs at 0.1 |
| Reading the page cache | 0.51 | 0.43 | The hash, 1.4 sends, 1.3 copies of inputs |
| Writing it, up to half of that allocating and clearing pages | 0.55 | 0.51 | 1.4 received files, 1.3 copies of inputs |
| Starting write-back, syncing and dropping pages | 0.14 | 0.12 | |
| Loopback TCP, both ends | 0.52 | 0.38 | 1.4 transfers |
| TLS, Netty and the copy into a frame | 1.51 | 0.94 | 1.4 transfers, of which the cipher is 0.3 to 0.4 |
| The JIT compiler | 1.26 | 0.35 | 0.66 s for each new worker |
| Everything else, with the interpreter as its largest part | 1.98 | 0.93 | |
| Total | 7.64 | 4.75 | |

With these passes and rates the floor is about 2.8: the first five rows of the second build, and the cipher. With one transfer instead of 1.4 it is 2.5. **A warm worker is within twice the floor, and its profile is flat.**
A new worker adds about 1.5 s in all, which at full size, with 1.5 GB for each, is 1 s per GB.

That predicts about 6 for the full size. **The measured 12.4 does not reproduce on one machine**: its kernel share is 7.0 s per GB there and 1.7 to 2.4 here. Those machines have a tunnelled network, less
memory, and hosts that withhold a tenth of the CPU time. Which of these costs the 5 s has not been profiled.

The network is the likely cause. A bare transfer between those machines [costs 6.2 CPU s per GB](where-time-goes.md) at both ends together. If that includes the tunnel's own 3.5 s, the sockets cost 2.7 s, against 0.27 over loopback here.
With 1.4 transfers that is 3.4 of the missing 5 s. This is arithmetic on earlier runs. If it holds, a byte that is not sent is worth more than any pass below: 1.1 transfers would save the workers about 1.2 s per GB, and the tunnel 1 s.
The next measurement should therefore be a kernel profile on one such machine, and a count of which inputs the remaining 0.3 fetches.

**Wrong guess:** that the worker's own overhead dominates, since the first profile had 1.5 s in the tracer and 4.2 s in the compiler. It had begun during the warm-up of the freeze.

## With the full load of each worker

`benchmarks/overhead nightly 120 100 --duration-estimates` (12 GB) on eight one-slot workers with two machine IDs, on a new, otherwise idle VM with 32 AMD EPYC vCPUs. Three runs, each on a new cluster and under `perf` at 99 Hz.
The disk had no room for more machines. With two, every input has a copy on its consumer's machine, so a byte crossed loopback only 1.09 times.

| Per GB of output | First run | Second | Third |
| --- | --- | --- | --- |
| Workers' CPU s | 8.77 | 7.01 | 6.53 |
| Of that in the kernel | 4.88 | 2.81 | 2.62 |
| In `pwrite` | 2.55 | 0.64 | |
| GB that reached the disk | 2.05 | 2.05 | 2.05 |

The first run's excess is the copy into pages that the VM had presumably never touched, 1.9 s per GB. **So memory that a host has to supply is a second candidate for the gap**, if it takes pages back during a build.
With four workers on a machine the MAC cost 0.45 s per GB beside 0.62 for SHA-256, which is about five passes. One of them verifies the links between the stores, so the second option below is worth about 0.15.

## Options

| Option | s per GB of output | Outcome |
| --- | --- | --- |
| Pass the MAC on while a blob is still arriving | Up to 0.1, estimated | Built, see below. |
| Verify a link between two stores of a machine only when it is read | 0.1, estimated | Not built. A fetch would no longer return an intact blob, which the fault tests require. |
| A MAC for each stripe, so that early stripes are not read back | 0.1, estimated | Not built. It changes the protocol for 2%. |
| Hash from a mapping | 0.1, estimated | Rejected. An I/O error would be a SIGBUS inside OpenSSL. |
| `O_DIRECT` for replicas that no task reads | 0.06, estimated | Rejected [again](saving-outputs.md#the-page-cache). |
| Overwrite the pages of an earlier input copy | 0.3, estimated | Rejected. The idle dirty pages would be written to the disk. |
| No private copies of inputs | 0.6, estimated, and most writes beyond 2.4 | The only large item. Every way to share them is [unsound or changes the workflow](reused-inputs.md). |

These runs wrote 2.1 to 2.2 times their output, since copies and cache entries were deleted before their write-back. At full size about 1.7 bytes of those are dirty for each byte of output, and the kernel
writes the ones that outlast 30 s or its threshold of dirty memory.

## The MAC in a distribution tree

A worker that forwarded a blob while it was still receiving it sent no MAC, so its children computed SHA-256. It now passes on the MAC by which it verifies the blob itself.
`benchmarks/run fan-out --scale 0.004 --size-mb 200` on eight workers, alternated, from `perf`:

| Workers' CPU ms | SHA-256 | The MAC |
| --- | --- | --- |
| Before | 473, 680 | 332, 395 |
| After | 156, 145 | 351, 326 |

One hash remains, the producer's. The time until the last consumer started did not change. In the nightly only the libraries and some links' outputs travel this way.

## On separate machines

**Wrong guess:** that the network explains the gap. In `perf` profiles of commit 69ac3ce9 on [twelve machines](twelve-machines.md), the sockets took 5 to 7% of the workers' time. The second candidate was right:
these machines return free pages to their host within seconds, and a write into such a page costs 2.5 s per GB instead of 0.3. A page cache that is full of an earlier file, as on a machine that has been building, recycles its pages.

| Share of the workers' samples on one machine; the first column covers its busiest 55 s | Memory touched once | Page cache filled |
| --- | --- | --- |
| Clearing new pages | 38% | 12% |
| The rest of the writes, and the reads | 12% | 12% |
| SHA-256 and the MAC | 10% | 15% |
| Netty's Java code under C1, and the copy into a frame | 10% | 12% |
| The cipher | 5% | 7% |
| Sockets | 5% | 7% |
| The JIT compiler | 3% | 7% |
| CPU s per GB of output, all twelve | 12.8, 14.0 | 9.7, 10.0, 10.7 |

Each variant ran once on 72 GB with a filled cache, on a throwaway branch. One machine had a slow disk, so some attempts moved, and the wall times say little. The unchanged code took 85 to 99 s.

| Variant | Build, s | User, s per GB | System | Written over output | Read, GB |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 99.1 | 5.3 | 4.3 | 3.4 | 5 |
| Idle copies of hot inputs expire after 2 s instead of a minute, and data connections use Reno, which needs no pacing timer | 90.6 | 5.4 | 4.5 | 3.3 | 8 |
| That expiry; an unshared input's pages are dropped behind its copy, which can then reuse them; final outputs are dropped at once | 108.7 | 5.5 | 4.9 | 3.5 | 13 |
| Large copies of inputs are deleted at the command's end instead of after the commit | 97.7 | 5.7 | 4.7 | 3.1 | 13 |
| Unchanged, with `vm.dirty_background_ratio=40` and `vm.dirty_ratio=60` | 90.5 | 5.2 | 4.4 | **2.3** | 14 |

**No change of the code gained anything, so none was kept.** The variants were not timed alone, nor on a cache that is not full, where the second should matter most. Dropping replicas as they arrive was built, and not timed.

**What stands in the way of 8 s per GB** is that no item exceeds 15% with a filled cache, and 2 s have to go. It would take both of the following, neither of which is a local change:

- `O_DIRECT` in units of 1 MiB for received files, and no private copies of inputs. That removes most of the first two rows, up to 2 s. Frames have 256 KiB, at which size it costs as much as the page cache.
- TLS without Netty's Java code for each record of 16 KiB, about 1 s.

One worker per machine instead of four would also compile the same methods only once, and need no verified links between stores. That was not measured.

## The written bytes

Of the 234 GB that the twelve machines wrote for 72 GB of output, 144 are the two durable copies and about 21 are fetched inputs. The other 69 are private copies of inputs, of which the tasks get about 94.
They live for seconds, but the kernel starts to write the oldest dirty files once those take 10% of the memory, 1.4 GB here. The copies of one link nearly reach that, so neither shorter lifetimes nor fewer idle copies help.

**With that limit at 40% the machines wrote 2.3 times the output, and the required 2.7 is met. With the kernel's default it is missed.** The store starts its own write-back, so no receipt waits longer.
The worker does not change the limit itself, because that needs root and affects every program of the machine. Copies on a tmpfs would never be written, but a task could not rename one to an output.

## The other targets

**Object files, 0.36x sent where 0.35x is required.** The count is all loopback traffic for 31 MB in about 660 tasks, so it includes TLS, TCP, Raft and the client. A second night, which sends a tenth of the objects, still has 0.11 to 0.12x.
So about 0.09x is control traffic and 0.27x is the objects. The first round, with the handshakes of a new cluster, had 0.41x. Higher levels of zstd were not tried, since they cost the CPU time that the nightly lacks.

**Bytes fetched for a test.** A worker joined after the build and ran tests that all open the same files. Its store was then measured with `du`, one run each.

| Project | Its files | Opened | Fetched |
| --- | --- | --- | --- |
| Ten outputs of 20 MB, of which the tests read one | 200 MB | 20.0 MB | 20.2 MB |
| libgit2 1.9.0 at `-O0 -g`, whose tests run `libgit2_tests -score::oid` | 97 MB | 12.5 MB | 56.5 MB |

Only large files are [placeholders](placeholders.md). Small and packed ones come with their layer, once per worker, and libgit2 has 44 MB of them. Making those lazy would cost a compile a round trip for each header,
so it needs a prefetch from earlier observations, which is not built.

**The tree of 20,000 files** needs one private copy for each attempt that a worker has at once. With one slot per core that is met. A default local cluster gives each of its four workers a slot for every core,
and the workers then spend 28 ms per task instead of 10. In a profile of that setting, most of their time went to writing and watching copies. The workers also exceeded 400 MiB in four of six such runs, also at commit 69ac3ce9. The cause was not traced.
