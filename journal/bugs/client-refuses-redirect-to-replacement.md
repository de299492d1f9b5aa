# Clients refused a redirect to a replacement replica

- **Found by:** A model tester.
- **Symptom:** After `replica replace`, every other user's command failed with "not among the configured endpoints" while the new replica
  led.
- **Cause:** The client followed a redirect only to a configured endpoint, although the guide promised otherwise.
- **Fix:** The client adds a leader that a verified replica names, and verifies its certificate and host name like any other before it sends
  the token. It tries that endpoint last, so that a client behind a tunnel still finds the leader among its own.
- **Test:** `ClientFailoverTest#redirectToAnUnconfiguredReplicaIsFollowed` and `#redirectToAHostOutsideTheCertificateGetsNoToken`, which
  replace `redirectOutsideTheConfiguredEndpointsIsNotFollowed`.
