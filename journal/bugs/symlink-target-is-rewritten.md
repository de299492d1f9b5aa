# Link targets lost slashes

- **Found by:** a model tester.
- **How it showed:** `store://object` arrived as `store:/object`.
- **Cause:** The target went through `Path.of`.
- **Fix:** A target that `Path` would change is created with `symlink(2)`.
- **Test:** `UnusualTreesTest#keepsTheTargetOfASymbolicLink`
