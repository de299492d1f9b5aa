# `exec` hung on a silent worker

- **Found by:** a model tester.
- **How it showed:** The client was still blocked 90 s after the worker had been fenced.
- **Cause:** The coordinator waited for the worker's next frame for up to 12 hours.
- **Fix:** It ends a session whose worker has missed eight keepalives, or has sent no first frame within two minutes. That also works on a
  replica that no longer leads and so does not learn of a fence.
- **Test:** `ExecConnectionIT#sessionEndsIfItsWorkerStaysSilent`
