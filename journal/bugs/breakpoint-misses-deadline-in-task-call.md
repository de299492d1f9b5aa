# A process in a task call was trusted

**Found by** a model tester. A script waited 11 s at a safepoint breakpoint, missed the deadline of its own module, and saved 5 of 20 rows.

**Cause.** Any process inside a call of the task API counted as clock-free.

**Fix.** It is judged like any other. `FrozenTimeIT#tasksThatCannotNoticeAPauseAreNotRerun` had required that trust for Java and for Python with `zipfile`; those tasks have moved to the new test.

**Test.** `FrozenTimeIT#programInATaskCallIsJudgedLikeAnyOther`.

**Cost.** A pause of over 2 s reruns every Java task, and every other that may read a clock, even in `receive`.
