# A deadline from a helper program was missed

**Found by** a model tester. A shell loop compared two outputs of a helper script, and saved 0 of 4 rows after a pause of 13 s.

**Cause.** Only the text of the running scripts was searched.

**Fix.** `ShellCommands` lists a script's commands, and `HelperPrograms` examines each. A command that cannot be resolved may read a clock. Measuring a stop takes two readings, so one such command outside a loop is harmless.

**Test.** `DisturbanceTest#longStopDisturbsScriptsWhoseCodeIsElsewhere`, `ShellCommandsTest`.

**Cost.** Scripts that start such programs repeatedly run again after a long pause. The helpers of Python scripts are not examined.
