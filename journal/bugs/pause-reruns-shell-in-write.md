# A pause reran a shell that was blocked in a write

- **Found by:** a model tester, in the new tracer and its rules.
- **How it showed:** A shell with a child ran again after a pause of 0.1 s.
- **Cause:** The child's stop sends SIGCHLD, whose handler ended the completion of the write, and that counted as a disturbance.
- **Fix:** `Tracee` withholds such a SIGCHLD, and sends it again once the call is complete.
- **Test:** `PausedProgramsTest#stopsChangeNoOutput`
