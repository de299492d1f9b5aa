# Pauses of under a second make a program miss a deadline (narrowed, open)

- **Found by** a model fixer, as what remained of [short-pauses-miss-deadline](short-pauses-miss-deadline.md).
- **How it shows:** Seven pauses of 0.5 s make a program miss a deadline of 3 s that it reads from a clock, and its result is saved.
- **Cause:** Only delays of over 1 s added up for a clock reader.
- **Fixed part:** Stops of any length add up for a shell, Python or awk script, and for Java, Node, CTest and Cargo, in a task without channels. Its fourth attempt defers pauses, so it still finishes. Such a task runs again after 2 s of pauses in total.
- **Failed attempt:** Adding them up for every clock reader. The fault scenario `f2` then had 19 violations of progress in one run: reruns that no long stop explains. Its task program reads a clock for its heartbeats, and from outside it cannot be told from one that compares a deadline. A task with channels also cannot defer a pause, so scripted pauses could keep it from ever finishing.
- **Other options:** Counting short stops only in the first attempts of a task with channels would rerun it and its receivers, and leave the same wrong result to the next attempt. [Hiding the time](../frozen-time.md#hiding-the-time) has failed before. With a tolerance of zero, any pause would rerun every JVM.
- **Test:** `DisturbedAttemptIT#subsecondPausesChangeNoResult` and `DisturbanceTest#shortStopsAddUpForScriptsIfThePolicyCountsThem` pass. `DisturbedAttemptIT#subsecondPausesChangeNoResultOfATaskWithAChannel` is expected to fail.
