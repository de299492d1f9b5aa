# What observing a compile costs

libgit2 takes 2.3 times as long as with `ninja`. One of its compiles takes about 105 ms and makes 5,900 observed calls:

| Calls | Count |
| --- | --- |
| `readlink`, as GCC resolves each candidate for a system header name by name | 4,040 |
| Read-only `openat`, four fifths of them of absent files | 1,600 |
| `fstat`, which glibc 2.36 makes through `newfstatat` | 325 |

For each compile the handler takes 70 ms, resolving and encoding the observations 15, writing and checking layers about 10, and the rest of the worker
about 15. The coordinators take 20 to 27 ms, nearly half of it for compilation, and the client 15. **None of the options below is in the product.**

The figures are from clean builds (`-O0 -g`) on two workers and eight cores of a shared VM, without start-up caches.

| Option | Outcome |
| --- | --- |
| Not reporting `readlink` | Rejected. GCC opens the shorter of a path and its resolution, so a link could go unobserved. |
| `LD_PRELOAD` | Rejected. It changes the environment, upsets sanitizers, and does not see the calls inside glibc. |
| Recognizing a repeated lookup from its raw bytes, and direct buffers instead of memory segments | Built and dropped. Over half of the calls then skip all decoding, but the handlers' time for the library alone fell only from 9.1, 8.8 and 9.0 s to 8.2 and 8.1 s. That is about 2% of a build, for 250 lines. **Wrong guess:** that the handler's user time, about half of its total, was mostly decoding. |
| A stub in the compiler that logs its lookups | Built and dropped, see below. |
| eBPF | Not built. It needs privileges that the usual worker lacks, but is the only option left that avoids the round trips. |

A later profile of a second build, with start-up caches at a load average of 140, shows that no item beside the round trips is large. The compilers took 87 CPU s under `ninja`.

| CPU s | Total | Largest parts |
| --- | --- | --- |
| Compilers | 106 | |
| Handlers | 41 | The two `ioctl` calls with their context switches 15, reading the path 11 |
| The rest of the workers | 28 | Resolving observations 8, `LayerFingerprint` 3, encoding 2 |
| Coordinators; client | 11; 9 | |

Even with free handlers and compilers at their native speed, that is 1.55 times `ninja`.

## A stub that logs

At the 24th `readlink` or `openat` from one site in the C library of `cc1`, the worker replaced the instruction before the call with a jump to 161 bytes of machine
code, in the padding after the library's code. They appended the path to a file in memory, whose descriptor the listener had added, and set a cookie in the
unused half of an `int` argument, with which the call passed the filter. Sealing that file at a `chdir` or rename made the process report its calls again.

| First and second build of a cluster, in s | Without | With the stub |
| --- | --- | --- |
| The handlers' CPU time | 46, 45; 45, 45; 47 | 8.1, 8.4; 9.0, 9.0; 9.6, 9.8 |
| Wall time, at a load average of 40 to 90 on the other cores. `ninja` took 10.9. | 30.6, 28.1 | 20.7, 20.4; 23.6, 21.5 |
| The same at 115 to 165. `ninja` took 13.7. | 38.0, 36.9; 38.8 | 29.9, 27.5 |

It was dropped because the system gets its speed in Java, and machine code is reserved for virtual time. It also shows that **removing nearly all round trips
leaves 1.9 times the time of `ninja`** in a build this small, so the other costs above have to fall too.

Two findings apply to any observer that reads a log afterwards, eBPF included:

- The log must be read before each call that can write, since the order of a read and a write of one path matters.
- A logged read of a host file has no `stat` from before the access. Comparing the file's ctime with the task's start is not enough, since `mv sdk.new sdk` brings in
  older files. A rename changes the ctimes of the directory and of its new parent, so the answer was unknown if both had changed. The directories above the task's
  own mounts had to be exempt, because creating a mount point changes them.

## libgit2 1.9.0

Its 666 edges took 29.8 and 31.1 s on a new default cluster, against 10.6 and 10.8 s for `ninja -j 10`, or 2.8 and 2.9 times as long. All 827 paths were identical. The machine had a load of 130, and
tests shared the eight cores. A run on an idle machine exceeded its timeout, and gave no figure. **The required 1.25 is missed**, and nothing above has changed: free handlers would still leave 1.55.
