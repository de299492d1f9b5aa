# A restart with `"sources": ""` blamed the workers

- **Found by** a model tester.
- **How it showed:** The reply was 502 `worker_unavailable` instead of 400.
- **Cause:** The empty string is a valid protobuf message, so workers were asked for a manifest without a digest.
- **Fix:** An upload ID needs a SHA-256 digest, in a submission too.
- **Test:** `UploadIdIT`
