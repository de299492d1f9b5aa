# A task without namespaces reads the cluster's credentials

- **Found by:** A model tester.
- **Symptom:** With `--sandbox none`, a task read its worker's private key and the tokens beside it.
- **Cause:** Only mounts hid these files, and the task runs as the worker's user.
- **Fix:** Narrowed, and still open. Landlock protects each path above which the worker's user can write to no directory, which includes the layout of
  the systemd unit. Landlock has no rule that denies, so the worker permits every other entry of those directories.
- **What remains:** Root, a directory below `/tmp` or a home directory, older kernels, and `exec`. In a writable ancestor a task could not read a file
  that it has just created, such as a compiler's in `/tmp`. Refusing to start would break the temporary cluster and `local start --sandbox none` on
  every machine without namespaces. A restricted debugger could not attach to a task.
- **Test:** `SecretsIT#tasksOfADeployedWorkerWithoutNamespacesReadNoKey`. `#tasksWithoutNamespacesReadNoKey` is expected to fail.
- **Cost:** Restricted tasks cannot use `sudo`, or read a file that replaces one directly in a protected path's ancestor while they run.
