# An outdated generated file from a checkout was kept

- **Found by** a model tester.
- **How it showed:** A checkout changed an input and its committed, outdated output. The build failed once and then used that output.
- **Cause:** The first fix of [declared-output-edit-overwritten](declared-output-edit-overwritten.md) compared the inputs with the time of the present output. `ninja` also uses the time in its log.
- **Fix:** An input whose content differs from the record lets the edge replace its output.
- **Test:** `NinjaSourceEditsIT#changedInputReplacesADeclaredOutputThatWasWrittenAfterwards`.
