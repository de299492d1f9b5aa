# One short pause reran `make`

- **Found by** model testers, as regressions. The later cases are `large-makefile-blocks-resume` and `timeout-signal-option-reruns-make`.
- **How it showed:** A pause of 0.2 s reran a `make` whose recipe piped `unzip` into a shell loop. So it did under `timeout 600`.
- **Cause:** Every program that can start another counted as a possible [tracer](resumed-writer-stays-traced.md), so any process that ended during a completion disturbed.
- **Failed attempt:** Exempting the standard tools, and searching the makefile's recipes for a tracer. The search ran while the task was stopped, and delayed the resume by 8 s for 2,000 rules and by over 40 s for 6,000. It missed `$(MAKE) -C sub`, and `timeout -s KILL 600 make` still ran again.
- **Fix:** Both rules are removed. An ended process counts only if a script names a tracer.
- **Cost:** The worker again misses a tracer that no script names.
- **Test:** `InterruptedCallTest#completionBesideStandardToolsDoesNotDisturb`. `#completionBesideAPossibleTracerDisturbs` has lost the cases `make -v` and `perl -e 1`, which required the removed rule.
