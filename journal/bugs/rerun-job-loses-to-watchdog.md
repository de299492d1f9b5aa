# A job that a pause had rerun lost to its watchdog

- **Found by** a model tester.
- **How it showed:** One pause of 3 s reran a sleeping sender under `timeout 600`, while the watchdog that it raced went on and won.
- **Cause:** The first fix of [extended-sleep-expires-timeout](extended-sleep-expires-timeout.md) extended no sleep beside any timer.
- **Fix:** A sleep is extended beside a distant `timeout`, so that sender is not rerun.
- **Test:** `DisturbanceTest#sleepsBeforeAReceiverExcludeStoppedTime`.
- **Limit:** A sender that runs again for any other cause may still lose to a watchdog that has kept its progress. Nobody has reproduced that.
