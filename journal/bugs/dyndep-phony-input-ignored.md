# A phony input in a dyndep file was ignored

**Found by** a model tester. A dyndep file named an alias of a generated file, and its consumer used the old file.

**Cause.** The plan had dropped or inlined phony edges, so the leader found no producer.

**Fix.** In a build with a dyndep file, each output of a needed phony edge is a task, which the leader finds by name.

**Test.** `NinjaDyndepIT.dyndepFileCanNameAPhonyEdge`.

**Cost.** Such a run has more tasks. They get a verdict and do not execute.
