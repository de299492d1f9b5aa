# `token create --output` replaced the only admin token

- **Found by:** a model tester.
- **How it showed:** `token create alice --output client.json` overwrote the administrator's own configuration.
- **Cause:** Both files were written unchecked.
- **Fix:** Before it creates the token, the command refuses an existing file unless that is empty, this cluster's certificate, or a
  configuration for this cluster with a token of the same user or an invalid one.
- **Test:** `AuthenticationIT#tokenFileReplacesOnlyTheConfigurationOfItsOwnUser`
