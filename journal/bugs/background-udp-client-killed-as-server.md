# A background job with a UDP socket was killed as a server

- **Found by** a model tester.
- **How it showed:** A job that had sent one line to syslog was killed after 5 idle seconds, and the task succeeded without its output.
- **Cause:** `sendto` binds the socket, which then looks like that of a server on a port that the kernel has chosen.
- **Fix:** A UDP socket counts only while a thread receives from it or has it in `poll` or `select`, or an epoll instance has it (`IdleProcess`).
  A wait that the worker cannot decode still counts. So does the client socket of a runtime that puts every socket in its epoll instance, as Node and Go do;
  such a job is treated like the server of `idle-server-killed-before-output`.
- **Test:** `BackgroundProcessTest#doesNotMistakeAJobWithASocketForAnIdleServer`.
- **Cost:** A task fails if it leaves a UDP server that only sleeps between nonblocking reads.
