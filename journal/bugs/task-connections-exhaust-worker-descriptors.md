# Task connections exhaust a worker's descriptors

Found by a model tester. Tasks with 1,000 connections each left their worker no descriptor. Attempts of other runs were lost
thousands of times, and their directories could not be deleted.

**Cause.** Connections were limited only per task.

**Fix.** `ConnectionBudget` keeps them within about half of the worker's limit. Each task always gets 8. Beyond a shared pool, one
task at a time may go on to 1,024, so that partial holders cannot block each other, and the others wait in the listen queue with a
line in the worker's log.

**Test.** `ConnectionBudgetTest`.
