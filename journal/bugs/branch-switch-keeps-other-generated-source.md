# A built tool's header of another branch was kept

- **Found by** a model tester.
- **How it showed:** A compiled tool writes a header among the sources. After another build directory had built another branch, the first kept that header and succeeded.
- **Cause:** Only the times of the edge's direct sources counted.
- **Fix:** `TouchTimes` follows the inputs as `ninja` does, through every producer without `restat`. No record keeps a depfile, so the headers that such a producer has read stand for it.
- **Test:** `NinjaSourceEditsIT#touchedSourceOfAToolRestoresTheToolsFile`.
- **Cost:** As with `ninja`, touching one of those sources overwrites an earlier edit of the header.
- **Limit:** A depfile input counts only if it has the suffix of a header and belongs to an ancestor. Any other read may be one that `ninja` ignores, and would then overwrite an edit.
