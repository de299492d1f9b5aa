# A cooperative task is stopped anywhere after a signal

Found by a model tester. After a signal handler had abandoned a `receive`, a pause stopped the task between two calls, with a
variable behind its counter.

**Cause.** The abandoned call closed the only cooperative connection, and the next one was opened at the next call. The Java
library did the same after an interrupt.

**Fix.** The connections of one cooperative `Task` form a group (`CONNECT` mode 2), of which one in `receive` or `safepoint` is
enough for a pause. One member carries no call and stays open until `close`.

**Test.** `ChannelServiceTest#cooperativeTaskHonorsTimeoutAndStaysCooperativeAfterInterrupt`.

**Cost.** One more connection per cooperative `Task`. The new Java library needs an upgraded worker for cooperative mode; the
earlier library works unchanged.
