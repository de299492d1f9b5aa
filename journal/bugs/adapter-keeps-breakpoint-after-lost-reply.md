# The adapter never deleted a breakpoint whose reply was lost

- **Found by** a model tester.
- **How it showed:** The coordinator was suspended while the editor set a breakpoint, and applied the request afterwards. Removing the breakpoint in the editor left it in the run.
- **Cause:** The adapter learns a breakpoint's ID only from the reply.
- **Fix:** It keeps a request whose outcome is unknown, and repeats it with the same command ID before it sets or deletes that breakpoint.
- **Test:** `AdapterOutageIT.breakpointWhoseReplyWasLostIsDeleted`
- **Cost:** If the first request had no effect, the breakpoint exists from the repetition until the deletion that follows it.
