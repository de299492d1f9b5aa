# `--test` refused a relative path in `CTestCustom.cmake`

- **Found by** a model tester, in the fix of [dry-run-executes-pre-test-command](pre-test-command-repeated.md).
- **How it showed:** "cannot list the tests", with `include(ignored.cmake)` or a relative `--resource-spec-file`.
- **Cause:** The listing runs in a temporary directory, so that CTest executes no custom command.
- **Fix:** That directory links to the entries of the build directory and of two directories above it.
- **Test:** `TestVerdictIT#customFileMayIncludeARelativePath`
