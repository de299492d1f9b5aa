# A harmless rename of a working directory fails an edge (open)

- **Found by:** A model tester, in the fix of `unprivileged-rename-empties-working-directory`.
- **Symptom:** `make -C staging publish` renames its own directory as its last action. An unprivileged worker fails the edge, and names that directory.
- **Cause:** The worker checks whether a process is left in the deleted directory, and not whether it uses it again.
- **Why the fix stays:** Without it, a build succeeds with a wrong output.
- **Left to try:** Failing only after a later access whose result the deletion has changed. Or a rerun that starts with that directory in the upper layer, as for hard links,
  which needs a field in the protocol. There was no time for either.
- **Test:** `NinjaFilesIT#ordinaryUserCanRenameAWorkingDirectoryThatIsNotUsedAgain`, expected to fail.
