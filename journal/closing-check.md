# The closing check of the redesigned system

**Problem.** The stop, the clocks, the data path, recovery and the control thread were all replaced. What holds on the last code, commit 54197858, and what did the redesign cost?

## Against earlier commits

3,000 live tasks on 32 otherwise idle vCPUs, with the [one-machine command](../docs/reference/performance.md#one-machine) but 40 pauses and no cycles. Each pair alternated three times on its own virtual machine, and each commit used its own benchmark client.

| Commit | Freeze p50, ms | Slowest, ms | CPU s of the whole run | Checks |
| --- | --- | --- | --- | --- |
| 817b4cac | 610, 620, 572 | 4,789, 3,605, 3,613 | 1,875, 1,829, 1,769 | Failed: all 3,000 tasks ran again |
| 54197858 | 119, 173, 108 | 217, 250, 171 | 852, 840, 837 | Passed |
| 69ac3ce9 | 93, 96, 97 | 262, 176, 181 | 803, 773, 779 | Passed |
| 54197858 | 102, 98, 98 | 241, 156, 159 | 792, 777, 779 | Passed |
| [The baseline](baseline.md) | 50, 51, 53 | 253, 223, 210 | 568, 529, 542 | Passed |
| 54197858 | 100, 97, 103 | 237, 173, 184 | 787, 786, 793 | Passed |

**The typical freeze is five times as fast as at 817b4cac, and takes twice as long as the baseline's**, which did not stop the tasks' clocks. [The cost of a stop](stop-cost.md#what-stands-in-the-way) says why.

A small nightly (`--scale 0.01 --size-scale 0.1 --time-scale 0.2 --debug-link`, 3 GB, eight local workers, seeds 1 to 3, alternating) took 14.5, 11.0 and 11.8 s at 69ac3ce9, and 14.4, 11.1 and 11.4 s at 54197858.
Its breakpoint froze in 23, 30 and 23 ms, against 98, 23 and 23. All passed their checks.

## Checks

| Check | Commit | Result |
| --- | --- | --- |
| All tests and linters | 54197858 | Passed in 17 minutes, with 37 known issues failing as expected |
| [Promises on one host](promise-check.md) | 444d675d | P1 to P6 held. One scenario **failed** on progress: two runs outlasted its timeout under continuing faults. |
| [Promises with power loss](power-loss.md#with-every-kind-of-client) | b10f13d8 | P1 to P6 held. It **failed** with four reports of needless work. |
| [F1, F2 and F3 with 30,000 live tasks](three-failures.md) | a985f119; b10f13d8 | F1 and F3 passed. F2 failed, and passed after a fix. |
| [The full size](full-size.md#the-last-run-of-the-round) | e7f39f4d | Two builds verified. The one with faults **stalled**, and verified at a quarter of the size after a fix. |
| [100,000 simulator seeds](simulator.md#seeds-after-the-last-fixes) | 9ef3eea8 | Passed, after corrections of the checker for 45 earlier failures |
| The data of all four releases | 54197858 | Opens, in `StoredDataIT` |
| The 298 scripts of earlier testers | 8a6c40f4 | 291 passed |
| `demo` and `debug` on a fresh clone; `demo` from the release archive as `nobody` | 54197858 | Worked. `debug` ran until the example's deliberate link error. |

Of the seven scripts, three show known issues, and one needs CMake 3.28. [Two](gdb-session.md) run gdb through `exec`, and [one](ninja-local-edges.md) expects an output that is now withheld.

[Several bugs](untested-leads.md) that cost work, time or memory have neither a test nor a row among the known issues.

## Checks that are looser than at 69ac3ce9

A short review of the diffs, without running anything, found these. None changes a comparison of results, and none has been tightened again.

- The simulator's `TransitionChecker` lets a stepping task's restored verdict change any task's phase in a paused run, and lets its verdict supersede any suspended task. **Both could hide a violation of a pause.**
- Its progress timeout restarts with any slow computation, and under quotas with any task's first result. A permanent hang still fails, but temporary starvation can pass.
- `DisturbedAttempts` accepts any reason that begins with gdb after an interrupted session, which could hide a needless rerun.
- `FreezerTest`'s bound on processes leaves out zombies, so **a chain of forks that outruns the stop could pass it.** A bound on the forks during the stop would be strict.
