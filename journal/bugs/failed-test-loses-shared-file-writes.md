# A failed task replaced the writes of others

- **Found by:** a model tester.
- **How it showed:** Two tests appended to one file and one failed. The file had only the failed test's line.
- **Cause:** Failed tasks were not ordered with other writers, yet their files were published like any others.
- **Fix:** Once nothing else can make progress, a failed task follows the succeeded writers of its files and executes again. Where that is
  impossible, the client keeps the other version and names the file.
- **Test:** `NinjaEdgeFilesIT#failedEdgeFollowsTheOtherWritersOfItsFiles`, `#failedEdgeThatEndsTheRunReplacesNoOutputThatItHasNotSeen`
- **Cost and limits:** Such a task executes twice. No task may see what a failed one wrote, so the changes of a second failed writer are
  left out, as are those of one whose failure stops the run or whose sandbox `--on-failure hold` keeps.
- **Failed attempt:** At first the repetition counted as the task's result, which could erase a failure. Now the failure stays.
