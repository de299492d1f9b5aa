# An empty `expected_epoch` was ignored

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** `"expected_epoch": ""` took effect in any epoch, and `"dry_run": ""` performed a real restart.
- **Cause:** Jackson reads an empty string as null for numbers and booleans.
- **Fix:** The mapper refuses that coercion for every field.
- **Test:** `WireFormatTest`, the rows with empty strings.
