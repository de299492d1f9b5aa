# A nested make kept what an earlier command had built with another version of a program

- **Found by** a model, by reading the code. It remained of [nested-make-keeps-mixed-versions](nested-make-keeps-mixed-versions.md).
- **How it showed:** One target is built, and a worker gets a new version of a program that only nested makes start. The next command named the program, ran the edges again, and succeeded with outputs of both versions.
- **Cause:** Only the files of the mixed run were withheld. The `make` of the earlier edge found its published targets up to date.
- **Fix:** Later tasks see what the records of the rejected edges have read as newer than their outputs. Files that no build has written come last, which also outdates the objects that an incremental execution has only looked up.
- **Test:** `ToolchainIT#nestedMakeRebuildsTheOutputsOfAnEarlierCommandWithOneVersion`.
- **Cost:** Those nested builds start from scratch.
- **Limit:** An object that the last execution has only looked up stays if earlier builds have written all of its prerequisites, as with an extracted archive.
