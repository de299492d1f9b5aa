# A valid JSON workflow was refused

- **Found by:** a model tester.
- **How it showed:** 30,000 similar task IDs gave "Spill-over slots in symbol table".
- **Cause:** Jackson takes many collisions in its table of names for an attack.
- **Fix:** `FAIL_ON_SYMBOL_HASH_OVERFLOW` is off for workflow files and API documents, so the table grows instead.
- **Test:** `WorkflowReaderTest#readsAJsonFileWithManySimilarTaskIds`
