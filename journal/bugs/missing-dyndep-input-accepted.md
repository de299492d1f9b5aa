# A missing dyndep input was accepted

**Found by** a model tester. A dyndep file named an input that neither existed nor had a producer. `ninja` fails, and
the build succeeded.

**Cause.** `DyndepResolver` took every input without a producer for a source.

**Fix.** The leader fails the task if the input is not in its view. The client makes the same check for an up-to-date
dyndep file, and has the leader judge an edge whose file is malformed or does not mention it.

**Test.** `NinjaDyndepIT.missingDyndepInputFailsTheBuild`.
