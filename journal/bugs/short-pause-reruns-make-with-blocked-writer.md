# One short pause reran `make`

- **Found by** a model tester, as a regression.
- **How it showed:** A pause of 0.2 s reran a `make` whose recipe piped `unzip` into a shell loop. So it did under `timeout 600`.
- **Cause:** `make` and `timeout` counted as programs that may start [a tracer](resumed-writer-stays-traced.md), so any process that ended during a completion disturbed.
- **Fix:** The worker looks through `timeout`, and searches the makefile and the scripts of its recipes for a tracer.
- **Cost:** It again misses a tracer that these do not name. A makefile that names one in any rule still causes the rerun.
- **Test:** `InterruptedCallTest#completionBesideStandardToolsDoesNotDisturb`. `#completionBesideAPossibleTracerDisturbs` required a rerun after `make -v`, which is this bug; it now has two makefiles that start `strace`.
