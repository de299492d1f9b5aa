# Two inputs with equal content were one file

- **Found by:** a model tester.
- **How it showed:** After `cp -a` and an append to each copy, both had both appends, and the run succeeded.
- **Cause:** Large inputs were hard links into the blob store, shown through an overlay.
- **Fix:** `LinkedInputs` and its read leases are deleted, and every input is a verified copy. Cost: one more copy of each large input, in time and space (not measured). Layers of Ninja builds no longer link to each other's files either, which costs a copy for each layer; unused layers are deleted before a new one is written on a disk that is low on space.
- **Test:** `PrivateInputsIT#equalLargeInputsAreSeparateFilesWithOneLinkAndNoSetUserIdBit`, `PackExtractorTest#eachLayerHasItsOwnFiles`
