# On an unprivileged worker, a rename emptied the task's working directory

- **Found by:** A model tester.
- **Symptom:** `cd staging && mv ../staging ../release && ls` listed nothing, and the build succeeded.
- **Cause:** `DirectoryCopyUp` replaces a lower directory by a copy before its rename. Processes keep the old one, which is deleted.
- **Fix:** If that leaves a process of the task in a deleted directory, or with one open, the attempt cannot succeed. It fails with `bad_output`, and names the directory.
- **Test:** `NinjaFilesIT#renameOfTheWorkingDirectoryGivesNoEmptyListingForAnOrdinaryUser`.
- **Cost:** Such an edge fails on a worker that is not root, even if the process never uses that directory again.
- **Rejected:** A rerun without the filter. The rename then fails with `EXDEV`, and `mv` copies and deletes the directory, with the same wrong listing.
- **Limits:** For that reason, a task that runs without the filter for another cause is not protected.
