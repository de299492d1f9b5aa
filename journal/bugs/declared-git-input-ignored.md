# A declared input in `.git` was ignored

- **Found by** a model tester.
- **How it showed:** An edge with `DEPENDS .git/logs/HEAD` updated `version.h` once, and never after a commit.
- **Cause:** The record of an edge that rewrites a source dropped every read of `.git`, so that a commit does not repeat `git apply`.
- **Fix:** Declared and depfile inputs stay in the record.
- **Test:** `NinjaSourceEditsIT#declaredInputInTheGitDirectoryRerunsAnEdgeThatRewritesASource`.
