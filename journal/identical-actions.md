# Executing identical actions once

Builds of one commit that start together each executed every action, since the cache has a result only once its task has succeeded, and finds it up to 2 s later.

| Option | Verdict |
| --- | --- |
| One attempt that belongs to several runs | A pause, restart or cancellation of one run would affect the others. Not built. |
| The scheduler holds back a task whose key is executing | It needs a record that asks for a second verdict. Not built. |
| The leader postpones the verdict of a miss | Chosen. Nothing is replicated, and the result passes the usual tests of the cache, so a wrong guess costs only time. |

- A key does not cover the content of artifact inputs, so two links of different objects would have waited for each other. A hash of the dependencies' outputs separates them. Tasks that differ only in an undeclared header still wait in vain, for one execution.
- A task waits only once. Otherwise ten runs of a task whose result cannot be reused would execute it in series.
- The other task must get a worker within 1 s. It may be far back in the queue of a nightly build, and a small build must not inherit that position. So on a saturated cluster, two queued tasks still both execute.
- A wait ends after 2 minutes, or three times the task's estimate if that is longer, because the other execution may hang. A longer task without an estimate thus starts up to 2 minutes late.
- Ninja edges of checkouts at different paths, and Bazel actions, do not wait for each other.

The first version of `IdenticalActionsIT` held its task with a loopback connection, and failed: such a task is unobservable, so its result is never reused. The gain in a real build has not been measured.
