# --attach ignored an edge that a dyndep file named

**Found by** a model tester. The dyndep file of a detached run named an outdated generated input. `--attach` succeeded
with a target made from it.

**Cause.** Only a waiting command looked for such edges, and it reported success after 100 runs.

**Fix.** `--attach` writes the outputs, fails and names the edge. The limit of runs is a failure too.

**Test.** `NinjaDyndepIT.attachFailsIfADyndepFileNamesAnEdgeOutsideTheRun`.
