# A rerun upstream expires a receiver that polls (open)

- **Found** while fixing pause-rerun-expires-timeout-of-waiting-receiver, of which it remains.
- **How it shows:** A receiver that gives up after 15 waits of 1 s misses a sender whose producer was restarted.
- **Cause:** A rerun upstream restarts only the wait that is in progress.
- **Rejected on paper:** Killing the receiver at its next expiry reruns a chain of such receivers twice for one cause. Granting the expired
  waits again blocks a poller that has other work. Superseding every live receiver downstream reruns those without a timeout too.
- **Left to try:** Commit the first expiry of each attempt, so that the supersession can include exactly those receivers.
- **Test:** `UpstreamRerunTest#receiverOfAPendingSenderCanAddUpShortWaits`, expected to fail.
