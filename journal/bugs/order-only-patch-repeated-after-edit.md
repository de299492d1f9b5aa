# An edit repeats a patch with an order-only dependency (open)

- **Found by** a model tester.
- **How it shows:** The patch is applied twice, and the build succeeds.
- **Cause:** A patched file is editable only behind explicit or implicit inputs.
- **Fix left to try:** Four rules in a row that infer a replacement from stamps have each had a counterexample. Repeat the edge exactly if an ancestor's execution has written or deleted its paths.
- **Test:** `NinjaRecordsIT#editRepeatsNoPatchThatHasAnOrderOnlyDependency`, expected to fail.
