# Time held in `safepoint` was not counted

**Found by** a model tester. One cooperative process waited at the closed gate under `timeout 10` while another took 12 s to its safepoint. 1 or 2 of 30 rows were saved.

**Cause.** The detector began only with the stop.

**Fix.** The endpoint reports a call that the closed gate holds. Until the stop or the resume, the running processes are inspected every 0.5 s, and that time counts like a stop.

**Test.** `DisturbanceTest#heldCallCountsLikeAStop`, `HeldCallTest#closedGateReportsOnlyACallThatItHolds`.
