# Closing a task library dropped a received message

Noted by a model tester from the code, and then reproduced in both libraries.

**Cause.** Python kept the messages of an interrupted `receive` in the `Task`, and `close` discarded them. A `with` block does that
on the very exception that abandons the call, so the next `connect` skipped a message. In Java, `close` from another thread closed
the socket while a reply with messages was in it.

**Fix.** In Python the recovered messages belong to the process. In Java, `close` ends only the output of a connection that has a call
in progress, so the call gets a reply that is due.

**Test.** `test_abandoned_message_outlives_its_task_object` in `sdk/python/tests/test_task.py`, `ChannelServiceTest#closeDuringReceiveLosesNoMessage`.
