# A file with mode 000 failed a passed test

**Found by** a model tester. A worker that is not root could not read what the test had left, although it owns the file.

**Cause.** `ChangeScanner` read the file with its mode, and the JDK opens a file to set its time.

**Fix.** Both add read permission first, and keep the original mode. A directory without read permission still fails
the task, and a client that is not root needs `--exclude` for such a file in its next upload, as for any that it cannot
read.

**Test.** `NinjaFilesIT.undeclaredChangesWorkForAnOrdinaryUser`.
