# The empty output of a failed `ninja` counted as an edit

- **Found by** a model tester.
- **How it showed:** After an edit of the input, a generator failed under `ninja`. Later builds used its empty output.
- **Cause:** The first fix of [declared-output-edit-overwritten](declared-output-edit-overwritten.md) compared the inputs with the time of the present output. `ninja` also uses the time in its log.
- **Fix:** An input whose content differs from the record lets the edge replace its output.
- **Test:** `NinjaSourceEditsIT#changedInputReplacesADeclaredOutputThatWasWrittenAfterwards`.
