# A revoked token kept its `exec` shell

- **Found by:** A model tester.
- **Symptom:** A command that was typed 15 s after `token revoke` executed.
- **Cause:** Only event streams checked the token again.
- **Fix:** Every streamed request and reply checks it at each read and write (`ApiExchange`). An idle shell ends at its next keepalive,
  within 5 s.
- **Test:** `BacktraceAndExecIT#revocationEndsAnOpenShell`.
