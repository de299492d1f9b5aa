# The manifest's generator had the launcher's locale

- **Found by** a model tester, by reading the code.
- **How it showed:** The generator ran with `LC_ALL=C.UTF-8`, so it could sort differently than under `ninja`.
- **Cause:** The launcher sets that variable for the JVM.
- **Fix:** It passes on the caller's value, which the generator gets.
- **Test:** `NinjaRecordsIT#generatorHasTheLocaleOfTheCaller`.
