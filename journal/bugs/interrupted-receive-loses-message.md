# An interrupted `receive` loses a message

Found by a model tester. The task API reference admitted it: a message delivered at the moment of an interrupt or signal counted
as received, and the task never got it.

**Cause.** Both libraries closed the connection with the reply unread.

**Fix.** A cancelled call shuts down its writing side and reads to the end, and the worker writes a reply that is due before it
closes. Java returns that reply with the interrupt status set. Python keeps its messages for the next `receive`; each step of that
can be repeated after a further signal.

**Test.** `ChannelServiceTest#interruptsOfReceiveLoseNoMessage` and `test_frequent_signals_lose_no_message`.

**Cost.** An interrupt closes a blocking `SocketChannel`, so a Java `receive` that has to wait reads on a second thread: one more
thread per receiving connection, and one more wakeup. Returning the messages to the worker was rejected, because `received` would
no longer count a prefix.
