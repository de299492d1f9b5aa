# An option of `timeout` made a pause rerun `make`

- **Found by** a model tester.
- **How it showed:** One short pause reran `timeout -s KILL 600 make`.
- **Cause, fix and test:** See [short-pause-reruns-make-with-blocked-writer](short-pause-reruns-make-with-blocked-writer.md).
