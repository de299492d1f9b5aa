# A variable `-0.0` was shown as `0.0`, and `1e99999999999` failed `inspect`

- **Found by** a model tester.
- **How it showed:** `inspect` printed `x = 0.0` for the first, and exited with code 5 for the second.
- **Cause:** The Java client read every number with a fraction or an exponent as a `BigDecimal`, which has no negative zero and a 32-bit exponent.
- **Fix:** `VariableDeserializer` keeps the text of such a number. The web page keeps it too, and that of a number that JavaScript rounds to zero or infinity.
- **Test:** `JsonTest.inspectionKeepsTheValueOfAVariable`
