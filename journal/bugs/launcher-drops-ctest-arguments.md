# A launcher made `--test` drop the arguments of CTest

- **Found by** a model tester.
- **How it showed:** With `RULE_LAUNCH_CUSTOM`, `--test` ran a plain `ctest`, omitted the failing test of `-C Full` and succeeded.
- **Cause:** `CTestCommand` expected `ctest` directly after `cd`.
- **Fix:** The command may start with a launcher, which is kept.
- **Test:** `TestVerdictIT#argumentsOfTheTestTargetApplyBehindALauncher`.
