# A cgroup pause failed a call of a 32-bit program unnoticed

- **Found by:** a model tester, as a lead.
- **How it showed:** `io_getevents` returned `EINTR`, and the attempt was not disturbed.
- **Cause:** Its number is that of `waitid` on x86-64, which restarts, so the worker did not read the thread's registers.
- **Fix:** The number in the `syscall` file is trusted only for a thread whose stack pointer has more than 32 bits.
- **Test:** `InterruptedCallTest#failedCallOfA32BitProgramDisturbs`
