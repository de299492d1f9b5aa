# A rerun upstream expires a receiver that polls

- **Found** while fixing pause-rerun-expires-timeout-of-waiting-receiver, of which it remains.
- **How it shows:** A receiver that gives up after 15 waits of 1 s misses a sender whose producer was restarted.
- **Cause:** A rerun upstream restarts only the wait that is in progress.
- **Rejected on paper:** Killing the receiver at its next expiry reruns a chain of such receivers twice for one cause. Granting the expired
  waits again blocks a poller that has other work. Superseding every live receiver downstream reruns those without a timeout too.
- **Fix:** The first expired wait of each attempt is committed, and a supersession includes the live receivers downstream that have one.
  Cost: one log record for each such attempt, and a rerun of a poller that would never have given up.
- **Test:** `UpstreamRerunTest#receiverOfAPendingSenderCanAddUpShortWaits`
