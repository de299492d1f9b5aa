# Leads that nobody has reproduced

Model testers and fixers noted these while reading the code, or saw them once. None has a script, so none is a known issue yet.
[The audit](promise-audit.md) lists the documented limits without a test, and where the fault checker is looser than it was.

## Could lose data or give a wrong answer

- No AArch64 program has been paused.
- The program versions of a failed nested `make` are not compared.

## Could hang or refuse

- `force-start` can block on a leader whose disk is stalled, and each pre-vote blocks another of its threads.
- Any error of `syncfs`, also a refusal, counts as a failed write-back.
- A worker that repeatedly goes silent may keep rerunning a cycle of channels.
- Memory has no complete budget for inbound channels on a worker.
- A freeze took 5 to 6 s with 192,000 non-empty channels on one worker of a loaded machine.

## From the reviews of the fast freeze, open runs and the debugger's commands

These come from reading, or from one observation, and have no test yet.

- Steady appends with sources can make `restart --source` fail with a conflict.
- `cut_replicated` can lag a holder's death by about 5 s.
- The fault checker does not excuse a blocked write that completes inside a freeze.

## From later reviews

- Neither `status` nor `tasks` names the other run for whose identical task a task waits.
