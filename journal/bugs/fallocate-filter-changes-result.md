# A seccomp filter on every task changed results

- **Found by:** A model tester.
- **Symptom:** `fallocate` and `ptrace` failed with `EINTR` (also `attach-filter-fails-tracer`), and `SECCOMP_MODE_STRICT` was refused (`seccomp-strict-mode-fails`).
- **Cause:** The first fix of `brief-full-disk-saves-truncated-output` gave every task a filter, without the detection that observed tasks have.
- **Fix:** Undone. Only a task whose reads are recorded has a filter.
- **Test:** `FullDiskIT#unobservedTaskGetsNoSeccompFilter`.
