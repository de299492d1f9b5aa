# A worker's header was recorded as the client's

**Found by** a model tester. The workers had an older header than the client. Neither uploading the right one nor
updating the workers caused a compile.

**Cause.** `HostObservations` replaced each answer about a host file by the client's, so that the next build has no
work.

**Fix.** That class is gone, and a record has the worker's answer. Where the client's differs, it asks up to four
machines through `POST /v1/host-files`, and all that answer must match.

**Test.** `NinjaRecordsIT.workersDecideWhereTheirHostFileDiffersFromThatOfTheClient`.

**Cost.** If the client's system files differ from the workers', a build without work scans the directories and needs
the cluster, and `-n` lists their readers. If the compared workers also differ from each other, those readers run in
every build.
