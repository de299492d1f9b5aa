# The removal of an empty directory hid an output

- **Found by:** a model tester.
- **How it showed:** One edge removed empty directories and an independent one installed a file into one. Their consumer did not see the
  file.
- **Cause:** A deletion covers everything below it in a layer, but only writers of equal paths were ordered.
- **Fix:** A deletion or a file also conflicts with the writers above and below its path, from log format 3.
- **Test:** `NinjaEdgeFilesIT#removalOfAnEmptyDirectoryKeepsTheFileThatAnIndependentEdgeWritesThere`
