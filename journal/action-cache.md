# The action cache

A clean build repeated every compile that the cluster had already done.

## Storage

A store of its own would need replicated entries, eviction and repair. The retained runs already hold every result on two machines,
within a bound, so the cache is only the leader's index of them. A hit pins the same blobs for the new run and copies nothing.
The cost is that deleting a run removes the entries that no later run has used.

## Purity

Reading the clock takes no system call. Searching sources for `__TIME__` misses token pasting, but a compiler opens the time zone file
when it expands such a macro, and that is observed.

## Where the time goes

picolibc with its tests has 3,346 edges, of which 3,345 hit. On 8 cores of a shared machine, with a local cluster, a cached build took
4.9 s, half of it in the run and half in the client, which scans, plans and writes the outputs. In another run of 2.8 s, the verdicts on the
critical path took 1.2 s, and the one script that is not cached took 1.6 s. A fifth of the leader's CPU samples were in
`TreeView.findRoot`, which hashed every prefix of every observed path. It now skips prefixes whose length no root has. The gain of that change
by itself was not measured.

## Not built: hits across checkout directories

CMake's commands have absolute paths, and `-g` and `__FILE__` put them into outputs. Searching the outputs for the directory does not
prove independence, because LTO objects and `-gz` compress it. In doubt a task executes, so the key has the absolute roots.

## What failed

With incremental builds based on observations, a deleted output became the reason that `explain` gave, which hid why the cache had
missed. It now gives both.
