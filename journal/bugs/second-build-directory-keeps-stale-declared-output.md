# A build kept another directory's version of a declared output

- **Found by** a model tester.
- **How it showed:** After an edit of the input and a Debug build, the Release build failed once and then used the file of Debug.
- **Cause:** The first fix of [declared-output-edit-overwritten](declared-output-edit-overwritten.md) compared the inputs with the time of the present output. `ninja` also uses the time in its log.
- **Fix:** An input whose content differs from the record lets the edge replace its output.
- **Test:** `NinjaSourceEditsIT#changedInputReplacesADeclaredOutputThatWasWrittenAfterwards`.
