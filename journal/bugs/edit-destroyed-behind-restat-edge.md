# An edit was overwritten behind a `restat` edge

- **Found by** a model tester.
- **How it showed:** An edge copied a template into a directory of an ancestor. That ancestor reran, and the copy was repeated over an edit although a `restat` edge between them was unchanged.
- **Cause:** The edge observed the time of the ancestor's stamp in place of its own files among the sources.
- **Failed attempts:** Four rules in a row inferred a replacement from stamps, and each had a counterexample: the stamp's time alone
  ([1](edit-destroyed-after-directory-creator-reruns.md)), without order-only ancestors ([2](order-only-patch-repeated-after-edit.md)), with the ancestor's inputs
  ([3](patch-skipped-after-archive-version-change.md)), and with its command (this bug). Stopping at `restat` edges breaks CMake's ExternalProject. All four are deleted.
- **Fix:** The edge executes exactly if an ancestor's result replaces one of its paths (`SourceReplacements`). The plan carries those paths, so the leader decides within
  a run. If the edge has not succeeded in that run, the client marks its record. Independently, `SourceGuard` lets only an edge that `ninja` would have run too discard an edit.
  Random comparisons with `ninja` then found that a formatter turned an edit into a published version, which `--rebuild` replaced. Such a version is not recorded.
- **Tests:** `NinjaRecordsIT#unchangedRestatOutputRepeatsNoCopyOverAnEdit`, `NinjaSourceEditsIT`.
- **Cost:** The plan lists those paths, for a created directory only that directory. A build that used to overwrite an edit now fails and names the file, also if the "edit" is
  the output of another build directory and the edge runs only because of a tool or `--env`.
- **Limit:** A declared output is still written again after an edit.
