# A merged manifest made dyndep dependencies permanent

- **Found by** a model, from a lead.
- **How it showed:** After a regenerated manifest had been merged, a restart that reversed the dependency between two modules failed the run with "cannot depend on task".
- **Cause:** `PlanRevision` dropped `dyndep_dependencies` instead of translating its indexes.
- **Fix:** It translates them. A setting of the plan enables that, so stored records keep their effect.
- **Test:** `NinjaRestartIT#restartCanReverseADyndepDependencyOfAMergedManifest`.
