# A failed override made an outdated object look current

- **Found by** a model tester.
- **How it showed:** A local `make` had left an outdated object among the sources. The nested `make` failed before it reached that one, also after `restart --env`. The next build succeeded with it.
- **Cause:** For unknown reads, all files among the sources got one time.
- **Fix and test:** The advanced times keep their order, as in [advanced-object-hides-moved-fix](advanced-object-hides-moved-fix.md).
