# A task without namespaces reads the cluster's credentials

- **Found by:** A model tester.
- **Symptom:** With `--sandbox none`, a task read its worker's private key and the tokens beside it.
- **Cause:** Only mounts hid these files, and the task runs as the worker's user.
- **Fix:** Open. Refusing to start would break the temporary cluster and `--sandbox none` on every machine without namespaces.
- **Failed attempt:** Landlock has no rule that denies, so the worker permitted every other entry of a hidden path's ancestors. To keep files that a task
  creates in `/tmp` or a home directory readable, it protected only paths above which its user can write nothing, as with the systemd unit. That hid the
  keys, and was undone because a model tester showed wrong results: a task could not read a file system that was mounted after its start, or its own files
  in `../build`, so `cat FILES | sort` saved an empty output. Landlock also forbids a task's own mounts and `sudo`, and `exec` had to stay unrestricted
  for debuggers. Only the `../build` case could have been fixed.
- **Test:** `SecretsIT#tasksWithoutNamespacesReadNoKey`, expected to fail.
