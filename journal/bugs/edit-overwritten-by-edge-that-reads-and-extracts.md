# An edge that reads a file and extracts over it reverted an edit

- **Found by** a model tester.
- **How it showed:** An edge ran `cat FILE; tar -xm`. After an edit of the file it ran again, and the build overwrote the edit and succeeded.
- **Cause:** Its system calls are those of a formatter, and the publisher recognized an extraction only by an older modification time.
- **Fix:** `SourceGuard` compares content. If an edge that `ninja` would not have run leaves exactly the version that was published before, it has not used the edit. The file is
  kept and named, and the record observes the kept version, so the next build runs only the readers. Making the edge the file's creator from then on was rejected: a formatter
  would never see a later edit.
- **Test:** `NinjaRecordsIT#editSurvivesAnEdgeThatReadsAFileAndExtractsOverItWithANewTime`.
- **Cost:** One build fails for each such edit, as long as the edge has only ever left the content that it found.
- **Limit:** An edge that has never created the file, reads it, and leaves a new version with a new time counts as a formatter. No observation shows whether it used what it read.
