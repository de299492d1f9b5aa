# A test with unobservable reads passed with the file of an earlier run

**Found by** a model tester, with ctest 4.4, which calls `io_uring_setup`. A loopback connection has the same effect.

**Cause.** The client's check after the run took missing observations for no reads.

**Fix.** The coordinator orders a test that has passed after the earlier tests whose changes concern it (`InferredOrder`), and repeats it
unless its observations still hold. Without observations, every change concerns it. The client's check is gone.

Rejected: failing the command, which would fail every suite with one network test and one log file; a second run, in which tests
would find their own files. A first version ordered a test as soon as one writer had succeeded. It could then fail with a file that a slower,
earlier test had yet to remove, so a test is now checked only after all earlier ones have ended.

**Test.** `TestVerdictIT.testWithoutDependsSeesTheChangesOfAnEarlierTest` and `repeatedTestDoesNotSeeAFileThatASlowEarlierTestRemoves`.

**Cost.** One more verdict for each test, and 8 bytes of state for each observed path in the uploaded directories. A test that is
concerned runs twice, and such repetitions run in order.

Comparing each reader with every earlier test took 13.3 s in one record, for 10,000 tests that each write a file and whose first ends last.
With one index of the changed paths for each pass it takes 0.56 s. Both figures are single runs of the state machine alone, on a loaded machine.
