# Under `-k`, a test misses the file of an earlier failed test (open)

- **Found by** a model, by reading the code, and reproduced by another.
- **How it shows:** One test writes a file and fails. A later one that needs the file is reported as failed, and one that requires its absence as passed. `ctest` reports the opposite. The run fails in both tools.
- **Cause:** What a failed task wrote reaches no other task (NIN-7), so no rule within the promises gives the verdict of `ctest`.
- **Failed attempt:** `InferredOrder.checkFailures` also ordered a failed test after the earlier failed writers of its files, which leaves it pending and without a verdict. That removed the false failure.
  But of two failing tests that append to one log, the second was then no longer reported, which is what `-k` is for. It was undone.
- **Test:** `TestVerdictIT#testSeesTheFileOfAnEarlierFailedTest`, expected to fail.
