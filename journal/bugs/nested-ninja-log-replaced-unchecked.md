# Any `.ninja_log` was replaced without a check

- **Found by** a model tester, by reading the code.
- **How it showed:** The log of a nested build that had changed locally during a run was overwritten.
- **Cause:** The exemption for the log that the client revises matched by name.
- **Fix:** It applies only to the build's own log.
- **Test:** `NinjaRecordsIT#logOfANestedBuildIsKeptIfItHasChangedLocally`.
