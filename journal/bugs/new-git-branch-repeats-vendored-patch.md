# A new branch repeated `git apply`

- **Found by** a model tester.
- **How it showed:** After `git checkout -b`, every build applied a patch again and failed.
- **Cause:** Git reads `HEAD`, which was an observation of the edge.
- **Fix:** An edge that has read and changed a file among the sources, or one of an ancestor, does not observe `.git`. Dropping all its undeclared reads was rejected, since
  `copy_if_different` and nested builds need them.
- **Test:** `NinjaSourceEditsIT#newBranchDoesNotRepeatGitApply`.
- **Cost:** As with `ninja`, such an edge follows a commit only if it declares that file or always runs.
