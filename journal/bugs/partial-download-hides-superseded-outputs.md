# A download of selected paths did not name superseded outputs

- **Found by:** A model tester, by reading the code.
- **Symptom:** After a restart, `download RUN a` left the old `b` of the same run beside the new `a` without a notice.
- **Cause:** The record of downloads had only the run of each output.
- **Fix:** It also has the output's digest. A download of selected paths compares that with the run's artifacts and names those that differ
  or have none.
- **Test:** `DownloadIT#downloadOfSelectedPathsNamesSupersededOutputsOfItsRun`.
- **Cost:** Such a download also lists the run's artifacts.
