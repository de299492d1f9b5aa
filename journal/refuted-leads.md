# Leads that turned out to be no bug

Each was tried on the real system, unless it names the simulator.

- **A holder that the leader reaches, but other workers do not, counts as a readable copy.** It does. With the other copy gone and new connections to the holder dropped, the consumer
  still waited after 120 s, and its status said "worker-4 cannot connect to worker-1". No result is wrong, and
  [the manual](../docs/concepts/channels.md#partitions-between-workers) states this wait for the end of the partition.
- **An upload to a worker with a stalled disk waits 2 minutes per try.** With `fsync` blocked on one of three workers, four submissions succeeded after 121, 1, 1 and 1 s.
  The retry and the later uploads avoid that worker.
- **A `backtrace` that delays a sender's thaw lets its receiver time out.** With a thaw delayed by 12 s, the receiver kept all 50 rows.
- **Under `--on-failure continue`, a receiver is stopped although its blocked sender has closed their channel.** It is. In the chain of channels `f`, `s`, `r`, the failure of `f`
  ended the run while `r` was working. But `r` depends on `f`, and the policy covers only tasks that do not: a restart of `f` reran `r` even where it had already succeeded.
  No result is wrong, and an `r` that had succeeded kept its output.
- **A `receive` that is held for a disturbed attempt may hang on a cycle of channels.** The simulator was changed so that every hold of over 0.4 s disturbs its attempt. Seeds 1 to 1,500, with and without
  contention, all finished, with 2,247 such attempts on cycles. No hold depends on the held receiver: a relayed notice is withdrawn with its cause, and the leader ignores its own holds.
- **A bystander on the channel cycle of a task that kills its workers can reach ten crashes too.** In the simulator, on three machines of two slots, only the culprit failed in cycles of 2, 3, 4 and 6 tasks (`BrokenWorkerTest`).
- **A sender that a pause reruns loses to a watchdog task that has kept its progress.** By reading it does, if the watchdog sleeps instead of waiting in `receive`. So does a sender whose worker dies. Only channel timeouts
  run on the run's clock, and the manual now says so.
- **`ResultWaits` ignores `onManyTasksChanged`.** By reading, that event replaces `onTaskChanged` only for tasks without a worker, and the wait for such a task ends after 1 s anyway.
- **A duplicate could fail `IdenticalActionsIT`.** By reading, none is possible: a slow machine takes three to compare, a late estimate takes 20 successes, and the test has two machines and two tasks.
- **A further copy could fail `RepeatedOutputsIT`.** By reading, that takes a ping without an answer for 5 s or an upload that stalls for 15 s. Its uploads are too small to be abandoned for their rate. The test is unchanged, since any tolerance would hide a real extra copy.

These were removed without a test, because the code that they suspected is gone: late thaws that waited for an inspection of the task's programs, a sleep that was not extended, and reruns and held calls of the fault tests at a load of 200
before virtual time and the run's clock.
