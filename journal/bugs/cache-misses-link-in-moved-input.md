# A read through a link in a renamed input was not observed

**Found by** a model tester. A `cache: true` task renamed an input directory and read a host file through a link in it.
After that file changed, the next run had a cache hit.

**Cause.** The search for moved links skipped omitted paths, which include the whole working directory of a workflow
task. The view also lacked the directories above the inputs.

**Fix.** The search covers omitted paths, and the view has those directories.

**Test.** `WorkflowObserverTest.followsALinkInARenamedInputDirectory`.
