# `cancel` ignored `expected_epoch`

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** `POST /cancel` with an outdated epoch cancelled the run for good.
- **Cause:** The route never read its body, and neither did `DELETE`.
- **Fix:** Both parse the body strictly, and the record is refused in another epoch.
- **Test:** `LateDecisionsTest#cancellationInAnotherEpochIsRefused`
