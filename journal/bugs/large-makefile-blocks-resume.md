# A large makefile delayed the resume

- **Found by** a model tester.
- **How it showed:** After a pause of 0.2 s, a `make` with 6,000 rules stayed stopped for over 40 s.
- **Cause, fix and test:** See [short-pause-reruns-make-with-blocked-writer](short-pause-reruns-make-with-blocked-writer.md).
