# An invalid `node.properties` gave the wrong exit code

- **Found by:** A model tester.
- **Symptom:** A malformed token hash or escape exited with 5 and a stack trace, invalid UTF-8 with 1, and a truncated hash was accepted.
  systemd would restart such a node forever.
- **Cause:** Errors in decoding the file were not reported as invalid input, and the hash was not validated.
- **Fix:** Both now exit with 2 and name the file or the key.
- **Test:** `NodePropertiesTest#refusesFileThatCannotBeDecoded` and `#refusesInvalidTokenHash`.
