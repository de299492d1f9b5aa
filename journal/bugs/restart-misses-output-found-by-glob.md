# A restarted edge missed an output that it found by a glob or through a link

- **Found by** a model, from a lead.
- **How it showed:** After `restart app --command 'cat *.part > app'`, the run succeeded without the file that an independent edge had created.
- **Cause:** An override was ordered only after the writers of the exact paths that it had observed.
- **Fix:** It has the same path IDs as a test, which include its listings and the directories above each path. A listing orders it only after edges that have succeeded, so a failed one does not block it.
- **Cost:** An override that lists a directory can run again for each later edge that adds a file there.
- **Test:** `NinjaRestartIT#newCommandFollowsAProducerThatItFindsByAGlobOrThroughALink`.
