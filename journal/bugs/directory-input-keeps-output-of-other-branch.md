# A directory input kept another branch's output

- **Found by** a model tester.
- **How it showed:** After a switch back to a branch, one build failed, and the next used the other build directory's file.
- **Cause:** `TouchTimes` read only the times of regular files. That showed once [a directory was compared by its listing](directory-input-overwrites-edit.md).
- **Fix:** The time of a directory counts, as it does for `ninja`.
- **Test:** `NinjaSourceEditsIT#touchedDirectoryInputRestoresAFile`.
