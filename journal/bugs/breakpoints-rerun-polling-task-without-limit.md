# Breakpoints reran a polling task without a limit

- **Found by** a model tester.
- **How it showed:** A task with a channel and five safepoints had not ended after 35 hits.
- **Cause, fix and test:** See [polling-task-with-channel-never-finishes](polling-task-with-channel-never-finishes.md).
