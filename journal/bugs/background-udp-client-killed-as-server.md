# A background job with a UDP socket is killed as a server (open)

- **Found by** a model tester. It is a trigger of `idle-server-killed-before-output`, and shares its test.
- **How it shows:** A job that has sent one line to syslog is killed after 5 idle seconds, and the task succeeds without its output.
- **Cause:** `sendto` binds the socket, which then looks like that of a server on a port that the kernel has chosen.
- **Left to try:** Count a UDP socket only while a thread waits on it.
