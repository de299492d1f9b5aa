# ninja kept an output of another command

**Found by** a model tester. After `ninja` with one configuration, `freezeframe ninja` with another and `ninja` with the
first, the program was that of the second.

**Cause.** The entries in `.ninja_log` still vouched for outputs that had been replaced.

**Fix.** `NinjaLog` sets their command hashes to 0 before the outputs are written.

**Test.** `NinjaRecordsIT.ninjaRebuildsAnOutputThatAnotherCommandHasWritten`.
