# A changed undeclared input repeats the patch of a vendored source (open)

- **Found by** a model, with random comparisons with `ninja`. It is what remains of [edit-of-vendored-source-repeats-patch](edit-of-vendored-source-repeats-patch.md).
- **How it shows:** The patch is applied twice and the build succeeds, or the patch refuses and fails until the source is restored.
- **Cause:** The edge runs for a changed observation, and no ancestor can restore the file.
- **Rejected, not built:** A formatter with a new configuration, a build counter and `copy_if_different` make the same calls. Refusing the change would fail those in every build, and
  ignoring their undeclared reads would leave them stale.
- **Fix left to try:** That of [unobservable-patch-repeated](unobservable-patch-repeated.md).
- **Test:** `NinjaSourceEditsIT#changedUndeclaredInputDoesNotPatchAVendoredSourceTwice`, expected to fail.
