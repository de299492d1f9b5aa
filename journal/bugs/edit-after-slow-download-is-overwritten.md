# An edit soon after a slow step of `ninja` was overwritten

- **Found by** a model tester.
- **How it showed:** The first build after `ninja` extracted over an edit that was made 1 s after a step of 5 s.
- **Cause:** A file counted as that step's own for its whole duration after the time of its output.
- **Fix:** That interval is at most half a second. A file that the step writes later, with other content in each execution, is a conflict.
- **Test:** `NinjaSourceEditsIT#editSoonAfterASlowCommandOfNinjaIsKept`.
