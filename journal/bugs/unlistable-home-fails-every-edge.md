# An unlistable ancestor fails every edge (open)

- **Found by:** A model tester, in the fix of `unlistable-parent-hides-sdk`.
- **Symptom:** An unprivileged worker lacks the project's directory, and its nearest ancestor has mode 0711. Every edge is refused, although the build uses nothing else there.
- **Cause:** The worker cannot mount entries that it cannot list, and does not know in advance whether a task needs one.
- **Why the fix stays:** Without it, a build succeeds with a wrong header. Creating the project's directory on the worker ends the refusal.
- **Left to try:** Running an observed edge, and refusing it only if a name that it has looked up in that ancestor exists on the host. There was no time for it.
- **Test:** `NinjaFilesIT#ordinaryUserCanBuildBelowAnUnlistableDirectory`, expected to fail.
