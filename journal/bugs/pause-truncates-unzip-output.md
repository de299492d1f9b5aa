# A pause removed bytes from the output of `unzip -p`

- **Found by:** a model tester.
- **How it showed:** 1,931,546 of 1,988,890 bytes were saved, even with `pipefail`.
- **Cause:** `unzip` ignores a short write, and was trusted as a system utility.
- **Fix:** The tracer completes the write. See `pause-truncates-python-pipe-output.md`.
- **Test:** `PausedProgramsTest#stopsChangeNoOutput`
