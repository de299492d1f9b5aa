# An edge that mounted a FUSE file system never ended

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** An edge mounted `bindfs` and read a file in it. The build hung.
- **Cause:** The recording now continued for an unobservable task. The handler looked the file up, while a call of the FUSE server waited for that handler.
- **Fix:** The recording ends at a call that may change the mounts or the root, and at an unknown one.
- **Cost:** The programs that start after such a call are not compared. See [unfiltered-script-mixes-program-versions](unfiltered-script-mixes-program-versions.md).
- **Test:** `HostObservationTest#recordingOfAnUnobservableTaskEndsAtAMount`.
