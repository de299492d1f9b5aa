# A pause held a relay's timeouts but not those of its receiver

- **Found by** a model tester.
- **How it showed:** After one pause of 3 s, the run succeeded with 1 of 10 rows.
- **Cause, fix and test:** See [restart-holds-relay-but-not-its-receiver](restart-holds-relay-but-not-its-receiver.md).
