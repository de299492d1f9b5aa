# A cooperative `receive` ignores its timeout

Found by a model tester. `receive(timeout=0.2)` never returned while another thread waited in `receive`.

**Cause.** Both libraries waited for a mutex without the timeout.

**Fix.** The connections of one cooperative `Task` form a group (`CONNECT` mode 2), of which one in `receive` or `safepoint` is
enough for a pause. The calls run concurrently, so the worker measures every timeout and still excludes frozen time.

**Test.** `test_timeout_expires_while_another_thread_receives` and
`ChannelServiceTest#cooperativeTaskHonorsTimeoutAndStaysCooperativeAfterInterrupt`.
