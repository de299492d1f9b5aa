# A run with over 2 GiB of variables halted the coordinator

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The next snapshot failed, at every start.
- **Cause:** A snapshot had one protobuf message per run, and a message is limited to 2 GiB.
- **Fix:** A run's tasks are written in messages of 16 MiB. The coordinator's heap must still hold all variables.
- **Test:** `SnapshotCodecTest`
