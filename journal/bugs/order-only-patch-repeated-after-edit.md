# An edit repeated a patch with an order-only dependency

- **Found by** a model tester.
- **How it showed:** The patch was applied twice, and the build succeeded.
- **Cause:** A patched file was editable only behind explicit or implicit inputs, since the stamp of an order-only ancestor says nothing about a new extraction.
- **Fix:** With the rule of [edit-destroyed-behind-restat-edge](edit-destroyed-behind-restat-edge.md), any ancestor counts as the creator. A patch can also be repeated because
  of an undeclared input or a tool. `SourceGuard` then keeps the file, and the next build extracts it again first.
- **Tests:** `NinjaRecordsIT#editRepeatsNoPatchThatHasAnOrderOnlyDependency`, `NinjaSourceEditsIT#orderOnlyPatchFollowsANewExtraction` and `#changedUndeclaredInputDoesNotApplyAPatchTwice`.
- **Failed attempt:** Refusing every second change also refused a nested build, which updates the state files of its configuration. An edge that changes files of its own is exempt.
- **Limit:** As with `ninja`, a patch whose own command or declared input has changed is applied to the patched file.
