# A repeated idempotency key ignored `--no-cache`

- **Found by:** a model tester.
- **How it showed:** A second submission with `--no-cache` got the first run, with its cached results.
- **Cause:** The fingerprint did not cover that parameter.
- **Fix:** It does now.
- **Test:** `RunControlIT#idempotencyKeyOfASubmissionThatMayUseTheCacheIsRefusedWithNoCache`
- **Cost and limits:** A `--no-cache` submission from before the upgrade gets a conflict if it is repeated after it.
