# A build destroyed edits of extracted sources

- **Found by:** a model tester.
- **How it showed:** `ExternalProject` extracted an archive into the source tree. After the user had edited one file and added another, the
  next build extracted it again over both.
- **Cause:** Every undeclared output was an observation of its edge, so an edit made the edge outdated.
- **Fix:** `SourceTreeOutputs` drops the observations of what an edge has created among the sources: new files, and directories that it has
  created or replaced, which the worker now marks. Declared inputs and outputs still count.
- **Test:** `NinjaLocalFilesIT#editsOfExtractedSourcesSurviveAndReachTheirReaders`
- **Cost and limits:** As with `ninja`, editing or deleting such a file does not rerun its edge, even if that edge read the file after
  creating it. An edge that reads existing files before it extracts over them cannot be told from a
  formatter, so an edit reruns it. The client then keeps the file, because the output is the older version that it has published
  before, and fails once. The next build succeeds (`#editSurvivesAnEdgeThatReadsAFileBeforeExtractingOverIt`).
