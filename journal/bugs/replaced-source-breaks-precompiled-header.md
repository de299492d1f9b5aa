# A replaced source broke a precompiled header

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** Clang refused the header because its time had changed.
- **Cause:** A replacement had no modification time, so it got the time at which each worker wrote it.
- **Fix:** It gets one time, later than the clocks of the client and the leader and than all outputs of the run.
- **Test:** `NinjaRestartIT#replacementHasOneTimeThatIsLaterThanAllOtherFiles`
