# A deleted header was not restored after its template was touched

- **Found by** a model tester.
- **How it showed:** After `rm header; touch template`, every build failed for the lack of the header.
- **Cause:** `TouchedInputs` compared only existing files.
- **Fix:** A deleted file counts as overwritten.
- **Test:** `NinjaSourceEditsIT#touchedInputRestoresADeletedFile`.
