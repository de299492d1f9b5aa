# The variables of a run exhaust the coordinator's heap (open)

Noted by a model tester from the code, and then reproduced. With a heap of 512 MiB, the coordinator ran out of memory after 27 tasks
had each finished with 16 MB of variables.

**Cause.** A finished attempt's variables are part of the replicated state. Retention bounds finished runs, but nothing bounds the
variables of unfinished ones.

**Considered, and not built.** Dropping variables beyond a budget loses data. Failing the task fails runs that fit today, and does not
bound the results that are in transit. The fix is to save large variables as a blob in the attempt's bundle, which changes the stored
format and makes such a task need a second machine.

**Test.** `VariableMemoryIT`, expected to fail.
