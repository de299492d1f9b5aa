# Profiles, estimates and failed sandboxes

## Which clock a profile uses

| Option | Outcome |
| --- | --- |
| Workers' wall-clock timestamps | Rejected without a trial: 2,000 clocks, and pauses would have to be subtracted afterwards. |
| The leader timestamps activity reports | Rejected: lost at a failover, and reports are batched. |
| Positions from the log's running time, durations from the worker's monotonic clock | Chosen. It adds no record. |

What the worker did not measure counts as queue time, so a failover does not look like a slow save.

The log's times are the leaders' wall clocks. A follower learns the leader's offset from its own monotonic clock, and reports the
difference when it takes over. A replay must not be mistaken for that, or downtime would vanish from running tasks. An offset therefore
counts only once it has held for a second of log time.

The step was first a field of the batch. 1,975 of 2,000 simulator seeds failed, because the simulator's observer applies each record as a
batch of its own and so repeated the step. As a field of the first record it keeps the rule that only records change state.

## Estimates

A replicated table of durations would need a format, a bound and an expiry. Retained runs already have all three and survive a
failover, so a submission reads the last three runs of its workflow. The name alone does not identify a workflow, since it defaults to the
file's name. Estimates are rounded, so that noise does not reorder equal tasks.

## Failed sandboxes

Applying the replicated `RETAIN` of `--on-failure hold` to every run was rejected: each failed run would stay among the runs that every
batch visits, and a quota would need a new report and record. Instead the worker delays the deletion, and asks the leader with a backoff
whether the attempt is still current. A scratch tree that `exec` may have entered is never lent to another attempt, since the shell can
outlive the eviction.

## Colors

All text reaches the terminal as lists of lines, and payloads must stay escaped. A typed line would have changed every formatter.
Instead a line may carry colors only if it starts with a reset, which `TaskOutputText` adds. Other text that imitates this gains colors
on its own line and nothing else.
