# A refused download finished a killed one

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** After SIGKILL of a download and a restart of the producer, a refused download wrote the old outputs and did not name the backup directory.
- **Cause:** A killed publication was finished when the directory was locked, before any request.
- **Fix:** It is finished only as the first step of another publication, which reports the backups of both.
- **Test:** `OutputDirectoryTest#nextDownloadFinishesAKilledPublication`
