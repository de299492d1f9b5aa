# `init` ended with a stack trace for a host with an underscore

- **Found by:** A model tester.
- **Symptom:** `init --coordinator host_4` failed after it had written the replica directories.
- **Cause:** Such a host is not valid in a URL, which only the last step noticed.
- **Fix:** It is refused as invalid input before anything is written.
- **Test:** `DeploymentIT#initRefusesAHostThatNoUrlCanName`.
