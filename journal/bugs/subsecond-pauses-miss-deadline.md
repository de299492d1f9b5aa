# Pauses of under a second make a program miss a deadline (narrowed, open)

- **Found by** a model fixer, as what remained of [short-pauses-miss-deadline](short-pauses-miss-deadline.md).
- **How it shows:** Seven pauses of 0.5 s make a program miss a deadline of 3 s that it reads from a clock, and its result is saved.
- **Cause:** Only delays of over 1 s added up for a clock reader.
- **Fixed part:** Stops of any length add up for a shell, Python or awk script, and for Java, Node, CTest and Cargo, in a task without channels. Its fourth attempt defers pauses, so it still finishes. Such a task runs again after 2 s of pauses in total.
- **Failed attempt:** Adding them up for every clock reader. The fault scenario `f2` then had 19 violations of progress in one run: reruns that no long stop explains. Its task program reads a clock for its heartbeats, and from outside it cannot be told from one that compares a deadline. A task with channels also cannot defer a pause, so scripted pauses could keep it from ever finishing.
- **Second failed attempt:** Counting short stops for the scripts of a task with channels until its third disturbed attempt. The test below, `ConsistentCutIT`, `ExactlyOnceIT` and `F2RacingClientsIT` passed. But 20 pauses of 0.2 s reran a script that only writes timestamps, so `FrozenTimeIT#manyShortPausesRerunNoTaskWithChannelsThatOnlyReadsClocks` failed. By the same rule, scripted pauses would restart a whole workflow of Python or Java tasks through its channels, as in the Python benchmarks, and the fourth attempts would keep the same wrong result. It was undone.
- **Other options:** [Hiding the time](../frozen-time.md#hiding-the-time) has failed before. With a tolerance of zero, any pause would rerun every JVM.
- **Left to try:** Nothing known.
- **Test:** `DisturbedAttemptIT#subsecondPausesChangeNoResult` and `DisturbanceTest#shortStopsAddUpForScriptsIfThePolicyCountsThem` pass. `DisturbedAttemptIT#subsecondPausesChangeNoResultOfATaskWithAChannel` is expected to fail.
