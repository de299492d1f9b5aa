# Two environments had one key

**Found by** a model tester. `--env 'ARCH=arm, MODE=release'` and `--env ARCH=arm --env MODE=release` counted as equal.

**Cause.** `TreeMap.toString` was the key of recipes, summaries and interrupted commands.

**Fix.** `BuildOptions.createTaskKey` puts the length before each name and value.

**Test.** `NinjaRecordsIT.variablesThatPrintAlikeAreDistinguished`.
