# Some idle servers failed their task

- **Found by:** A model tester.
- **Symptom:** A task failed after 30 s if it left a UDP server, or a server whose log went through `sed`.
- **Cause:** The fix of `background-job-killed-before-output` knew only TCP and Unix sockets, and only `cat`, `tail` and `tee` as filters.
- **Fix:** An unconnected UDP socket makes a server too, and a process that is blocked in a read of its input pipe is passive.
- **Test:** `BackgroundProcessTest#killsOnlyIdleServersWithoutFailing`.
