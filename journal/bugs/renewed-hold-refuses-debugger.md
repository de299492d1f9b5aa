# The worker's renewed hold refused a debugger of `exec`

- **Found by:** a model tester, as the lead that a second `attach` of gdb in one `exec` is sometimes refused.
- **How it showed:** Of four debuggers that attached repeatedly, each to its own process, three got `EPERM`.
- **Cause:** The worker renews its hold after a debugger has scheduled a thread, and when any other process is given to a debugger or taken
  back. It seized all processes, and then released those that debuggers had asked for. An attachment in between was refused.
- **Fix:** A renewed hold skips the processes that have been released in the same stop.
- **Test:** `DebugTest#renewedHoldRefusesNoAttachmentOfADebugger`
- **Limit:** The first hold of a pause and the examination before a thaw still seize such a process briefly.
