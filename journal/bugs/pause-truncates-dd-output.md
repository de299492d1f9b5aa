# A pause shortened the output of `dd`

- **Found by:** a model tester.
- **How it showed:** `dd if=/dev/urandom bs=4M count=64` wrote 266,133,504 of 268,435,456 bytes.
- **Cause:** A pending stop ends a read of `/dev/urandom` or `/dev/zero` early, and `dd` counts the partial block. The detector took every
  read of a device for restarted.
- **Fix:** The tracer completes such a read, and a short read of an unknown device disturbs. See `pause-truncates-python-pipe-output.md`.
- **Test:** `InterruptedCallTest#longTransferReturnsItsFullCount`, `PausedProgramsTest#stopsChangeNoOutput`
