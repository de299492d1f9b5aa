# A dry run executed the pre-test command

- **Found by** a model tester.
- **How it showed:** `-n --test` ran `CTEST_CUSTOM_PRE_TEST` on the client, which deleted the local test results.
- **Cause, fix and test:** See [pre-test-command-repeated](pre-test-command-repeated.md).
