# The three scale failures with 30,000 live tasks

**Question.** F1, F2 and F3 last ran with 30,000 live tasks before the stop, the cut, the clocks and the restart of senders were replaced. Do they pass now?
One machine holds about 3,000 such tasks. A hundred two-core machines hold 30,000.

**Setup.** Commit a985f119, with five workers on each of 100 two-core virtual machines, three eight-core replicas and a tick of 1 s. The faults came from outside, at the driver's prompts. Each scenario ran once.
F1 had a lease of 60 s instead of 10, so that a slow prompt could not fence the isolated machines; its partition lasted 11 s. In F3, only the first and the third kill are certain to fall into their phase.

| | Tasks | Faults and results | Cut counters compared | Messages | Violations |
| --- | --- | --- | --- | --- | --- |
| F1 | 30,301 | `missing_tasks` named exactly the 978 tasks of three isolated machines. The run was frozen 0.5 s after the heal, and its longest queue had 60,005 messages. | 180,000 | 2.8 million | 0 |
| F2 | 33,045 in 393 runs | 8,508 commands were acknowledged and 1,593 were stale. There were 3,907 frozen epochs and 867 restarts. | 2,566,680 | 3.1 million | **561** |
| F3 | 32,303 | The leader was killed in each of four restarts. | 360,400 | 1.9 million | 0 |

**F2 failed, with no wrong result.** The scheduler restarted 56 rings of ten tasks, which the checker reports as 560 unexplained reruns and one list of epochs that no client had requested. It happened 24 s after a restart had begun new attempts
of all 30,000 tasks. Five machines answered no request on their data connections for about 25 s then, while their control sessions lived, and the timing fits the [rule for partitions between workers](../docs/concepts/channels.md). The checker was not changed to excuse it.

The logs suggest that slow TLS handshakes were taken for a partition, which caf9465e ends. That cause was not reproduced. **F2 then passed at b10f13d8**, once, on new machines with the same setup: 33,262 tasks in 424 runs, 4,238 frozen epochs,
976 restarts, 3.3 million messages and no violation. One pass does not show that the stall occurred and was tolerated. F1 and F3 were not repeated.
