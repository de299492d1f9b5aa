# `inspect` failed on a map with many similar keys

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** Every client of the Java library failed to parse a reply with 20,000 similar keys.
- **Cause:** The keys collided in Jackson's table of names, which counts that as an attack.
- **Fix:** The same as for [valid-json-workflow-refused](valid-json-workflow-refused.md).
- **Test:** `JsonTest#objectWithManySimilarKeysIsRead`.
