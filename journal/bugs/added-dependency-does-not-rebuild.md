# An added dependency rebuilt nothing

**Found by** a model tester. A compile found a generated header absent. After `add_dependencies` the build had no work.

**Cause.** The record had the final content of the header in place of its absence.

**Fix.** The record keeps the absence. Its substitute is void when the ancestors change; see
[overwritten-input-recorded-as-read](overwritten-input-recorded-as-read.md).

A dyndep file that is a source can add an ancestor too, so it counts as read.

**Test.** `NinjaRecordsIT.addedDependencyEndsTheAbsenceOfItsOutput` and
`dependencyInAnEditedDyndepFileEndsTheAbsenceOfItsOutput`.
