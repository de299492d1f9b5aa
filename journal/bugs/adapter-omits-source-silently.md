# The debug adapter omitted a source silently

- **Found by:** a model tester.
- **How it showed:** A launch left out a file that looked like a credential, and said nothing.
- **Cause:** The adapter discarded the notices of the submission.
- **Fix:** It prints them to the debug console.
- **Test:** `adapter.test.js`, "a launch names the sources that it does not upload"
