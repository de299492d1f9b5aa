# A condition beside large variables ends the workers

Found by a model tester. With 8 tasks of 15 MiB of variables on a worker, the condition `variables.count < 0` ended it with
`OutOfMemoryError`.

**Cause.** Each evaluation parsed all variables into two object trees, and evaluations ran concurrently without a bound.

**Fix.** An evaluation parses only the variables that the expression names, straight into compact values. Evaluations share a
budget of 8 MiB of text, and a larger one runs alone.

**Test.** `ConditionTest#parsesOnlyTheVariablesThatTheExpressionNames`.
