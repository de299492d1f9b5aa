# An idle server is killed before it writes an output

- **Found by:** The fixer of `background-job-killed-before-output`, of which it remains.
- **Symptom:** A program that listens on a socket, sleeps for 15 s and then appends to an output was killed, and the task succeeded without
  that part.
- **Cause:** Any idle process with a listening socket counted as a server that only a client can wake.
- **Fix:** Narrowed, and still open. A process that has a timeout of over 5 s and does not wait on its socket is an ordinary job, which must end.
  Before it kills servers, the task waits once for their pending timeouts of at most 30 s.
- **What remains:** A server that waits on its socket and writes after a longer timeout, or after several timeouts. Its threads then look exactly like
  those of a Gradle or sccache daemon, whose idle timeouts last hours.
- **Tried and undone:** Failing the task if an idle server still has any timeout pending. That caught a `select` with a timeout of 100 s, and let a bare `accept` pass. But it also failed
  tasks that left `python3 -m http.server`, a Node.js server or the JDK's `jwebserver`, which write nothing. `server >/dev/null 2>&1 & run-tests` is common, and testers had reported such
  failures as bugs (`idle-server-fails-task`), so this is worse than the bug.
- **Later:** [Only daemons are still killed](../background-processes.md#servers-must-end-too), which is `idle-daemon-killed-before-output`.
- **Left to try:** Nothing. For any time that the worker waits, a server that writes just afterwards and one that never writes can make the same calls until then. So a rule must
  fail both, wait for both forever, or kill both. A longer wait only moves the bound.
- **Test:** `DeclaredPathsIT#aTaskDoesNotSucceedBeforeItsIdleServerHasWritten`, `BackgroundProcessTest#doesNotMistakeAJobWithASocketForAnIdleServer`.
  `DeclaredPathsIT#aTaskDoesNotSucceedBeforeALongTimeoutOfItsIdleServerHasExpired` is expected to fail.
- **Cost:** A task with outputs or channels that leaves a server takes up to 30 s longer, which counts toward its `timeout`. One that leaves a
  process which only holds a port during a long sleep fails.
