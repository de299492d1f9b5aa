# Leads that nobody has reproduced

Model testers and fixers noted these while reading the code, or saw them once. None has a script, so none is a known issue yet.

## Could lose data or give a wrong answer

- A file that was not uploaded may be overwritten by `test -e F || (generate >T && mv T F)`. Any `.ninja_log` is replaced unchecked.
- Clock detection knows awk's `-f`, but not `--file` or `-E`.
- `download` syncs nothing. A power loss can leave empty outputs, or staged files that the next download publishes.
- A blob store has no cluster ID, so joining another cluster with the old data directory should delete the first cluster's copies.
- A holder that the leader reaches, but other workers do not, counts as a readable copy.
- Cached Ninja layers are reused without another verification. A corrupt cut backup is not copied again while its file exists.
- `UnorderedReads` does not check a task whose reads cannot be observed.
- An `exec` edit at an `after` breakpoint that was set after the save is not in the artifact.
- The Python library's `close()` drops messages that it has recovered from an abandoned `receive`.
- A download of selected paths does not name superseded outputs of the same run that stay in the directory.
- `restart --input d` omits a new local file below the source `d/sub` without a notice.
- Meson tests with one name on both sides of a serial test may run out of order. `-T Test` reports one test only.
- The manifest's generator inherits the launcher's `LC_ALL`. `needs: null` drops a dependency on a task named `null`.
- A cooperative task that is killed for a worker stall or an expired timer may be killed between a reply and its own count, which a cut then exceeds by one call.
- Not tried with a pause: SIGCONT read from a `signalfd`, a descriptor replaced during a blocked write, SIGPIPE from the rest of a
  socket write, and 32-bit or AArch64 programs.

## Could hang or refuse

- A worker that is partitioned from all other workers, or whose own disk stalls, keeps its tasks and gets more.
- A drain may never end if the machine has the last, damaged copy of a bundle. A host's replica and worker can have different machine IDs.
- A replica whose disk blocks `write` seems to answer no status query. One that installs a snapshot of a joint configuration may never
  announce the new members.
- A clock that is over a year off fails TLS. `local start` reads `coordinator-1`, which a replacement deletes.
- Memory has no budget for inbound channels on a worker, concurrent saves of large trees, or a run's variables on the coordinator.
- With a worker down after a failover or an upgrade, retention's budgets stay unmeasured, so it refuses submissions and deletes nothing.
- A frozen task that `ConnectionBudget` prefers could block other runs' connections. A failed sandbox deletion is never retried.
- A declared output that plain `ninja` has built and that is not uploaded may conflict in every build.
- `set_state` refuses integers of over 1,000 digits and keys of over 50,000 characters. `--json=true` prints text.

## A checker that is looser than it was

`DisturbedAttempts` accepts any long pause between the last heartbeat of a killed attempt and its successor as the cause of the kill.
It used to require a pause next to that heartbeat. Under load, live tasks were silent for up to 1.4 s without a pause, and a disturbed
attempt is now killed before it writes another heartbeat, so the old condition would raise false alarms. Recording when each attempt
is killed would allow a condition as strict. It also accepts an outage after an unsaved attempt's end as the cause of a reported delay.
