# An override of a failed compile made a nested make start a maintainer rule

- **Found by** a model tester, in an unreleased fix.
- **How it showed, cause, fix and test:** See [failed-compile-override-loses-edit](failed-compile-override-loses-edit.md).
