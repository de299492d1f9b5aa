# A recursive `make` hid a debugger (open)

- **Found by** a model tester.
- **How it showed:** With `$(MAKE) -C sub`, gdb failed to attach after a pause, and that result was kept.
- **Cause, fix and test:** See [resumed-writer-stays-traced](resumed-writer-stays-traced.md).
