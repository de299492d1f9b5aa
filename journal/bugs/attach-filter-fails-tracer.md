# The filter of every task made a tracer's attachments fail

- **Found by:** a model tester.
- **How it showed:** Without any pause, 82 of 4,000 `PTRACE_ATTACH` calls failed with `EINTR` in a program that handles SIGCHLD.
- **Cause:** Every task's seccomp filter reported that call to the worker, and a signal interrupts the wait for the answer.
- **Fix:** Tasks that are not observed have [no filter](fallocate-filter-changes-result.md).
- **Test:** `FullDiskIT#unobservedTaskGetsNoSeccompFilter`
- **Cost:** [resumed-writer-stays-traced](resumed-writer-stays-traced.md) needs a rule that reruns more tasks.
