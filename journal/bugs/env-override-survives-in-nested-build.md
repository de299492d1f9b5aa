# An override of a variable survived in a nested build

- **Found by** a model tester.
- **How it showed:** After `restart --env`, the next build ran the edge again, but its `make` kept the overridden output.
- **Cause, fix and test:** See [exec-edit-survives-in-nested-build](exec-edit-survives-in-nested-build.md).
