# DEPENDS through a disabled test lost the order

**Found by** a model tester. A test that depended on a disabled one did not follow the dependencies of that.

**Cause.** Disabled tests were removed before the tests were grouped and ordered.

**Fix.** They stay in the groups. A group of only disabled tests has no task, and passes its dependencies on.

**Test.** `TestVerdictIT.dependsThroughADisabledTestKeepsTheOrder`.
