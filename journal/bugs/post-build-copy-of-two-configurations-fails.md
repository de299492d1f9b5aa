# A changed host header made the copy of another configuration a conflict

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** Two build directories copy their program to one path. After a change of an installed header, every build failed and named that copy.
- **Cause:** `DeclaredChanges` ignored inputs outside the uploaded directories, so the edge seemed to be one that `ninja` would not run.
- **Fix:** It compares them on the client.
- **Test:** `NinjaSourceEditsIT#changedHostHeaderReplacesTheCopyOfAnotherBuildDirectory`.
