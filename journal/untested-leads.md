# Leads that nobody has reproduced

Model testers and fixers noted these while reading the code, or saw them once. None has a script, so none is a known issue yet.
[The audit](promise-audit.md) lists the documented limits without a test, and where the fault checker is looser than it was.

## Could lose data or give a wrong answer

- No AArch64 program has been paused.

## Could hang or refuse

- A Ctrl-C within 5 ms of a session's first `continue` once did not pause the run.
- Memory has no complete budget for inbound channels on a worker.
- A freeze took 5 to 6 s with 192,000 non-empty channels on one worker of a loaded machine.
