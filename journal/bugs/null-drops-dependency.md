# `needs: null` dropped a dependency on a task named `null`

- **Found by** a model tester, in the code.
- **How it showed:** The task started without waiting.
- **Cause:** An unquoted `null` is an empty list, whatever the IDs are.
- **Fix:** It is refused as ambiguous in `needs` and `sends_to` if a task has that ID.
- **Test:** `WorkflowReaderTest#refusesNullAsAListOfTasksIfATaskHasThatId`
