# A generator whose output gained a repeated row was refused

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** A generator writes its declared output only if that differs. An undeclared input added a row equal to the previous one, and every build failed.
- **Cause:** `RepeatedPatches` took the row for a second application of a patch.
- **Fix:** It ignores the declared outputs of the writing edge.
- **Cost:** An edge that patches its own declared output in place is no longer caught. A generator of an undeclared file is still refused in this case, until its edge's output is deleted.
- **Test:** `NinjaSourceWritersIT#declaredOutputMayGainARowThatEqualsThePreviousOne`.
