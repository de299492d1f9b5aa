# A task that left `ssh-agent` behind never ended

- **Found by:** The fixer of `background-job-killed-before-output`, while trying ordinary daemons.
- **Symptom:** On an unprivileged worker without namespaces, a task that had started `ssh-agent` or `gpg-agent` was still running after 9 minutes.
- **Cause:** Such a process is not dumpable. Reading its `maps` failed with `EACCES`, and the worker repeated the inspection forever.
- **Fix:** A process that forbids inspection has no known mappings, as it already had no known descriptors.
- **Test:** `BackgroundProcessTest#endsAlthoughAnAgentForbidsInspection`, as `UnprivilegedUserTest` runs it.
