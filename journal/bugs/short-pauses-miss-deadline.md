# Short pauses did not add up

**Found by** a model tester. Nine pauses of 1.4 s made a script miss a deadline of 12 s, and 9 of 30 rows were saved.

**Cause.** Each stop was compared with the tolerance by itself.

**Fix.** Delays of over 1 s add up while the task has a clock reader. Shorter ones still do not: see [the reasons](../frozen-time.md#adding-delays-up). The fault tests' checker now accepts such sums, and requires a covered silence for each part.

**Test.** `DisturbanceTest#stopsOfOverOneSecondAddUp`.

**Cost.** Two pauses of over 1 s rerun a clock reader.
