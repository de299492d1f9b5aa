# `--json=true` printed text

- **Found by** a model tester, in the code.
- **How it showed:** The option was accepted and had no effect.
- **Cause:** The flag is read before parsing, and only its bare form was recognized.
- **Fix:** Both forms are.
- **Test:** `MainTest#jsonOptionWithAValuePrintsJson`
