# A deep directory kept a worker from starting

- **Found by:** a model tester.
- **How it showed:** Every start failed with "File name too long".
- **Cause:** Trees were deleted by absolute paths.
- **Fix:** A directory with a long path is first moved to the top of the tree that is being deleted. Descriptors for each level would run out instead.
- **Test:** `UnusualTreesTest#deletesATreeThatIsDeeperThanTheLongestPath`
