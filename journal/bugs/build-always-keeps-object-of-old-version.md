# A nested build that always runs kept an object of an old version

- **Found by** a model tester, in the first attempt at [earlier-nested-output-keeps-other-version](earlier-nested-output-keeps-other-version.md).
- **How it showed:** The command named the mixed versions and ran the edge again, but the program had both.
- **Cause:** The record of such an edge has no observations, so nothing was advanced.
- **State:** The attempt was undone. The case is part of the open [incremental-nested-make-mixes-versions](incremental-nested-make-mixes-versions.md).
