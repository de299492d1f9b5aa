# A missing output inside another was accepted

- **Found by:** a model tester.
- **How it showed:** `outputs: [dist/, dist/app]` succeeded without `dist/app`.
- **Cause:** The reader dropped nested outputs.
- **Fix:** The plan keeps them as `nested_outputs`. They must exist, and their parents are created, so such a command needs `mkdir -p` for `dist`.
- **Test:** `DeclaredPathsIT#anOutputInsideAnotherIsRequiredAndHasItsParents`
