# A fork makes an abandoned `receive` lose a message

Found by a model tester. A process pool forked while the main thread was in `receive`, a signal handler later abandoned that call,
and the next message vanished from a run that succeeded.

**Cause.** The child closed only the idle connections, so the worker never saw the parent close the busy one and delivered to it.

**Fix.** A child closes every inherited connection. A call is cancelled with `shutdown`, which reaches the worker whoever else has
the descriptor.

**Test.** `test_receive_that_is_abandoned_after_fork_takes_no_message` in `sdk/python/tests/test_task.py`.
