# A nested make kept what an earlier command had built with another version of a program

- **Found by** a model, by reading the code. It remained of [nested-make-keeps-mixed-versions](nested-make-keeps-mixed-versions.md).
- **How it showed:** One target is built, and a worker gets a new version of a program that only nested makes start. The next command named the program, ran the edges again, and succeeded with outputs of both versions.
- **Cause:** Only the files of the mixed run were withheld. The `make` of the earlier edge found its published targets up to date.
- **Fix:** The record of an edge that starts `make` or `ninja` lists what its executions have written. After a mix, later tasks see those files as dated in 1980 until they are written again.
- **Failed attempt:** Advancing what the edge had read [started maintainer rules](upgrade-makes-nested-make-regenerate.md), and missed [two](build-always-keeps-object-of-old-version.md) [cases](extracted-project-keeps-object-of-old-version.md).
- **Test:** `ToolchainIT#nestedMakeRebuildsTheOutputsOfAnEarlierCommandWithOneVersion`.
- **Cost:** Those nested builds start from scratch.
- **Limit:** If one of those files among the sources has been edited, none is backdated, since any rule might overwrite the edit. The command then names the mix, but the old outputs stay.
