# A repeated token or drain request took effect twice

- **Found by:** A model tester.
- **Symptom:** A request that arrived after its retry and a later command made a replaced token valid again, or undid a drain.
- **Cause:** The client retried these requests, which had no command ID.
- **Fix:** They carry a `command_id`, and the replicated state keeps the last 10,000.
- **Test:** `TokenRoutesTest#lateCopyOfARequestDoesNotUndoALaterOne`.
