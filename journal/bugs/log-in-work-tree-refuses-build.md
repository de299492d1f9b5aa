# A growing log in the work tree refused the build

- **Found by:** a model tester.
- **How it showed:** `freezeframe ninja >> build.log` failed every time with "changed while it was being read".
- **Cause:** A file was hashed by the scan and read again by the upload, and a difference ended the command.
- **Fix:** The scan copies each file that has changed since the command started (`FileSnapshots`). If another one changes before its upload,
  the command scans again, up to 20 times.
- **Test:** `NinjaLocalFilesIT#buildsWhileItsOwnLogGrowsAmongTheSources`,
  `RootScannerTest#filesThatHaveChangedSinceTheCommandStartedAreUploadedAsScanned`
- **Cost and limits:** Those copies take space in the build directory.
- **Failed attempt:** Giving each small copied file a blob of its own made the tree depend on the time of the scan, so a repeated command
  no longer recognized its interrupted run (`NinjaOptionsIT#sameCommandContinuesWithTheUnfinishedRun`).
