# A declared input in an omitted tree was ignored

**Found by** a model tester. An edge had a file in `/usr/share/zoneinfo` as its declared input, and did not run again
after that file changed.

**Cause.** The omissions of `HostPaths` applied to declared inputs too.

**Fix.** A declared input, and each link on the way to it, is always observed. One in `/proc`, `/sys` or `/dev`, other
than `/dev/null`, has no stable content and makes its task unobservable.

**Test.** `HostObservationTest.observesADeclaredInputInAnOmittedTree`.
