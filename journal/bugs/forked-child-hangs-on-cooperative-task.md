# A forked child hangs on a cooperative task

Found by a model tester. A child that was forked while another thread was in `receive` never returned from `safepoint`.

**Cause.** It inherited the locked mutex that made those calls share one connection.

**Fix.** The connections of one cooperative `Task` form a group (`CONNECT` mode 2), of which one in `receive` or `safepoint` is
enough for a pause. The mutex is gone, and a child starts a group of its own.

**Test.** `test_forked_child_passes_safepoint_while_parent_receives` in `sdk/python/tests/test_task.py`.
