# An ended thread without a page fault went unnoticed

- **Found by** a model tester.
- **How it showed:** In a static program, a thread replaced the descriptor of the main thread's `read` and ended. After a pause the read returned the other pipe's data, and the result was kept.
- **Cause:** The only [evidence of an ended thread](pause-redirects-call-on-replaced-descriptor.md) was its page faults, and it had none.
- **Fix:** The process's CPU clock is also compared with the thread's `schedstat`. Both count nanoseconds. A kernel without `CONFIG_SCHED_INFO` has only the page faults.
- **Test:** `InterruptedCallTest#callWhoseDescriptorAThreadWithoutPageFaultsHasReplacedDisturbs`
