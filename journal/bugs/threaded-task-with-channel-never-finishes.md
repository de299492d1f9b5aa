# A threaded task with a channel never finished

- **Found by** a model tester.
- **How it showed:** It had 16 attempts in 15 pauses of 1.2 s.
- **Cause, fix and test:** See [polling-task-with-channel-never-finishes](polling-task-with-channel-never-finishes.md).
