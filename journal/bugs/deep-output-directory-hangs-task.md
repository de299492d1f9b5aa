# A deep output directory hung its task

- **Found by:** a model tester.
- **How it showed:** The task waited on `save` forever.
- **Cause:** The scan overflowed the stack, which ended the attempt's thread without a report.
- **Fix:** Trees of more than 512 levels are refused, and any other overflow in preparing or saving fails the attempt.
- **Test:** `DeclaredPathsIT#anOutputThatIsNestedTooDeeplyFailsItsTask`
