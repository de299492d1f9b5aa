# A large fixture ran no test

**Found by** a model tester. With 1,200 tests that require one fixture, CTest reported "Expression too big".

**Cause.** Their task selected them with one regular expression.

**Fix.** A group with a pattern of over 8,192 characters, and every discovered one, is selected by a file of numbers.

**Test.** `TestVerdictIT.groupThatIsTooLargeForOnePatternRunsExactlyItsTests`.
