# An output that a power loss had emptied counted as up to date

**Found by** a model tester. The client's machine lost power just after a build. The output came back with 0 bytes, and
every later build had no work.

**Cause.** The cached digest of a file held while its inode, mtime and ctime did. Those can reach the disk before the
content.

**Fix.** A cached digest also needs the same size, and holds only in the boot in which it was computed. Syncing the
outputs was rejected: it slows every build, and misses the sources and the files of a generator.

**Test.** `PowerLossTest.digestOfAnotherSizeOrBootIsNotTrusted`.

**Cost.** The first build after a boot hashes every file, and so does each build on a client without `/proc`.
