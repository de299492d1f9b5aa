# Leads without a test

Model testers and fixers noted these while reading the code, or saw them in a run. None has a deterministic test, so none is a known issue yet.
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

## Seen in the closing check, without a test

None of these has given a wrong result. Each costs work, time or memory.

- A task of a gdb session ran again because [its vDSO was not patched](power-loss.md#with-every-kind-of-client). A gdb session that is cut off reruns its task about once in 125 times.
- If workers share cores, a starved task is moved to an equally starved worker, at most twice. Three local workers and a busy loop reproduce that.
- Starvation is not detected for receivers, above 2% of a core, or on workers with over 256 task threads.
- A worker's data thread can stall for 25 s on an [overloaded machine](three-failures.md). A slow upload was [neither repeated on another path nor moved](nightly-tail.md).
- Continuing faults [reran two rings of channels](promise-check.md) for over five minutes. Both runs succeeded after the last fault.
- With 12 slots, a worker can exceed 400 MiB on a tree of 20,000 inputs.
- The search for secrets expands archives. One of 32 MB took a first Ninja build from 1.9 to 5 or 6 s, at a load of 200.
