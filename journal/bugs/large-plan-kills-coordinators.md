# A large plan killed the coordinators

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** With a heap of 1 GiB, a plan of about 200 MiB ended one leader after another with OutOfMemoryError.
- **Cause:** The plan was parsed before the limit of an eighth of the heap was checked.
- **Fix:** That limit also applies to the body, and to the size in its gzip trailer.
- **Test:** `LargePlanIT`
