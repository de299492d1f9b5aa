# A peer with a stalled disk blocked saves

- **Found by:** a model tester.
- **How it showed:** Tasks on healthy workers waited although other peers were idle.
- **Cause:** The peer answered pings, and the upload's timeout was an hour.
- **Fix:** The timeout is 15 s and a second for each 2 MiB, and doubles with each round so that a slow disk succeeds. Uploads of sources time out after 2 minutes. The peer is then tried last.
- **Test:** `BundleSaveTest#givesUpOnAPeerThatAnswersPingsButNeverPinsAndThenPrefersAnother`
