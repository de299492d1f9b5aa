# A serial Meson test read the file of the previous run

**Found by** a model tester. Of two tests with `is_parallel: false`, the second did not see what the first wrote.

**Cause.** They shared a pool, but had no order.

**Fix.** As in Meson, such a test follows all earlier tests and precedes all later ones, in the order of their
priorities.

**Test.** `TestVerdictIT.serialMesonTestsKeepTheirOrderAndSeeEarlierFiles`.

**Cost.** After a failed test, those that follow it do not run, even with `-k`.
