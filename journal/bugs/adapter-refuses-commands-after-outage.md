# The debug adapter refused every command after an outage

- **Found by** a model tester.
- **How it showed:** The coordinator failed for over 15 s just after a stop. Continue, Step and Pause were then refused as stale for good.
- **Cause:** The adapter's queries for that stop failed, so it never counted as seen, and an unchanged status was not reported again.
- **Fix:** A status that could not be shown is reported again once the cluster answers.
- **Test:** `AdapterOutageIT`
