# Rotating a viewer's token made it an engineer

- **Found by:** A model tester.
- **Symptom:** `token create prometheus --replace` returned a token that could execute code on every worker.
- **Cause:** `--role` defaulted to `engineer` with `--replace` too.
- **Fix:** With `--replace` it defaults to the user's current role.
- **Test:** `SecretsIT#rotatedTokenKeepsItsRole`.
