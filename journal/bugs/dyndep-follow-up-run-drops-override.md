# A further run of a dyndep build dropped an override

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The command exited with 0 and the unfixed output.
- **Cause:** The further run starts from the local files.
- **Fix:** If the run has overrides, the command fails and says why instead of starting another run.
- **Test:** `NinjaRestartIT#buildFailsInsteadOfDroppingAnOverrideInAFurtherRun`
