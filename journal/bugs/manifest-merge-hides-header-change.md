# A merged manifest hid a changed host file

**Found by** a model tester. A header outside the work tree changed before a manifest was merged into a frozen run. The
old object was kept, also by the next build.

**Cause.** The leader restored the compile without comparing host files, and the client then recorded its own, new
digest.

**Fix.** See [restart-restores-result-of-old-host-file](restart-restores-result-of-old-host-file.md) and
[worker-header-recorded-as-client-version](worker-header-recorded-as-client-version.md).

**Test.** `NinjaRecordsIT.mergedManifestDoesNotHideAChangedHostFile`.
