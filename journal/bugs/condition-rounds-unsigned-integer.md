# A condition rounded large integers

- **Found by** a model tester.
- **How it showed:** `variables.actual != variables.expected` was false for two addresses above 2^63, so the breakpoint was missed.
- **Cause:** An integer that does not fit in a `long` became a double.
- **Fix:** Up to 2^64 - 1 it is CEL's `uint`. The use of a wider one is a condition error, which stops the run.
- **Cost:** Arithmetic on such a variable needs a `uint` or a double as its other operand.
- **Test:** `ConditionTest#comparesUnsignedIntegersExactly` and `#reportsTheUseOfAnIntegerBeyond64Bits`
